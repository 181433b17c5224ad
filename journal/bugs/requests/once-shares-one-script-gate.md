# Long scripts under `ONCE` got every `ONCE` of the shard refused

**Found by** an independent test of the core. With scripts of 10 ms on 40 hash tags, 15 of 20 `ONCE ... INCR` on idle slots failed. Release 0.5.0 served them.

**Cause.** Every `ONCE` command and every transaction with a script or a token had one class at the [gates of long scripts](../../script-overload.md). The gate for the whole shard ignores the slot.

**Fix.** A request has the class of the first script that it runs, and passes the gates if it runs none.

**Cost.** None measured. `ONCE` looks up its command once more.

**Test.** `TestLongScriptsUnderOnceOrInTransactionsDelayNoOtherSuchRequest`.
