# A watch in another slot failed the transaction with CROSSSLOT

**Found by** an independent test of the stock clients. After `unwatch()` in ioredis, 96 of 300 later purchases failed. None fails on Valkey.

**Cause.** ioredis sends `UNWATCH` to a random node, so the old watch stays, and `EXEC` refused watches outside its slot.

**Fix.** `EXEC` honours them. It first checks their expiry, and such transactions exclude each other if they share a slot, because two that watch each other's slot hold no common lock.
A null reply instead would have dropped the transactions of a program that expects no conflict.

**Test.** `TestWatchDetectsConflicts` and `TestTransactionsThatWatchEachOthersSlotDoNotBothCommit` in `internal/server`.
