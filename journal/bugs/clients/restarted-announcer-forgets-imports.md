# A restarted announcer let node-redis commit without its WATCH

**Found by** an audit of the open bugs. A watched slot moved, its new owner restarted, and its former leader was paused. A purchase overwrote a deposit in four of five runs.

**Cause.** [The guard](announcer-executes-relocated-transaction.md) covered only the imports that the process had applied since its start.

**Fix.** It also covers the imports of the last 10 minutes in the shard's stored history. The same case then lost nothing in six runs.

**Test.** `TestRestartedAnnouncerRedirectsATransactionOnAnImportedSlot` (removed in 63e59472) in `test/clients`.
