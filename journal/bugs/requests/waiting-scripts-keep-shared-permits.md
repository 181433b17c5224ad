# Scripts that waited for one long command stopped `ONCE` on every slot

**Found by** an independent test of the core, after the [gate across slots](short-scripts-wait-for-seconds.md) had been added. Forty scripts waited for a `ZUNIONSTORE` of 2 million members, and every `ONCE` on other slots failed until it ended.

**Cause.** A script kept its permit for the shard's processors while it waited for the lock, and all `ONCE` commands share one class.

**Fix.** It returns that permit before it waits for a lock, a multi-entry write or a hold.

**Test.** `TestScriptThatWaitsForAMultiEntryWriteHasNoSharedPermit` (removed in 6db0dc08), now `TestLongCommandThatWaitsForSomethingElseKeepsOutNoOther`.
