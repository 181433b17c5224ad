# A relocated transaction of node-redis ended or used another transaction's WATCH

**Found by** an independent test of applications. After `SIGSTOP` for one leader, a purchase on a healthy shard overwrote a deposit.

**Cause.** After a leader notice, node-redis moves the former leader's queued commands to its connection to the announcer, where another purchase may be watching.
A relocated `EXEC` or `UNWATCH` ended that watch. And under it, a relocated transaction skipped the guard of imported slots.

**Fix.** For 30 s after a notice, the slots of a watch that ends are guarded like imported ones, except that of the transaction that ends it.
A watched transaction on an imported slot returns null for 7 s, or for 30 s if its own slot is not watched. That is also the cost.

**Second fix.** A purchase still overwrote a deposit if it sent a second `WATCH` after the relocated command, or its `EXEC` over 30 s after the notice.
Now those slots stay guarded without a timeout, and the next watched transaction on one returns null. Cost: after an ordinary `UNWATCH` in those 30 s, the next transaction on its slot also returns null or gets `MOVED`.

**Remainder** (shown in two runs of two; no script). The guard covers only the slot of the transaction's own keys. It misses an ended watch of another slot.

**Tests.** `TestTransactionIsRedirectedIfARelocatedCommandHasEndedItsWatch` (removed in 63e59472), `TestAnotherWatchLetsNoRelocatedTransactionRun` (removed in 63e59472), `TestSecondWatchHidesNoWatchThatARelocatedCommandHasEnded` (removed in 63e59472)
and `TestOnlyTheGuardOfAnEndedWatchOutlastsTheRelocationTimeout` (removed in 63e59472) in `internal/server`.

**Later.** [The notices were removed](../../leader-notices-removed.md), with their guard and its tests.
