# A relocated transaction of node-redis ended or used another transaction's WATCH

**Found by** an independent test of applications. After `SIGSTOP` for one leader, a purchase on a healthy shard overwrote a deposit.

**Cause.** After a leader notice, node-redis moves the former leader's queued commands to its connection to the announcer, where another purchase may be watching.
A relocated `EXEC` or `UNWATCH` ended that watch. And under it, a relocated transaction skipped the guard of imported slots.

**Fix.** For 30 s after a notice, the slots of a watch that ends are guarded like imported ones, unless a transaction on its only slot ends it.
A watched transaction on an imported slot returns null for 7 s, or for 30 s if its own slot is not watched. That is also the cost.

**Remainder.** A purchase still loses its first `WATCH` if it sends a second one after the relocated command, or its `EXEC` over 30 s after the notice. A node cannot tell those from a new transaction.

**Tests.** `TestTransactionIsRedirectedIfARelocatedCommandHasEndedItsWatch` and `TestAnotherWatchLetsNoRelocatedTransactionRun` in `internal/server`.
