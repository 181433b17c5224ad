# A restore to a time waited for a hung shard outside its selection

**Found by** an independent test of the fixes, on real processes.

**How it showed.** With all replicas of another shard paused, the restore of one tag took 15 s.

**Cause.** [The check for gaps](undo-time-lies-in-gap.md) had every shard audit its files, in case one had owned a selected slot.

**Fix.** Only the present owners audit. [The read of the undo](undo-is-not-verified.md) finds the missing files of the previous ones.

**Cost.** If a previous owner's file is missing, a restore before the present owner's base is refused instead of waiting for it.

**Test.** `TestRestoreWaitsForNoShardOutsideItsSelection` in `test/archive`.
