# A restore took quadratic time for a capped list

**Found by** an independent test of the archive on real processes.

**How it showed.** After 14 s of `LPUSH` and `LTRIM` on one list, a restore fenced the cluster for 150 s.

**Cause.** The window of a replay kept every key that the log had touched, also a deleted one, and each window costs a pass over the slot's log. The list's range deletes also never merged.

**Fix.** A full window first drops the keys under a later range delete, merges those ranges, and drops the deletes of keys that a Bloom filter of the base lacks.

**What remains.** Keys that are still alive take one pass for each 32 MiB of one slot. The filter has 8 MiB, so beyond about 10 million records in one job it keeps a growing share of the deletes.

**Cost.** One more read of the base, and the filter, for a replay whose window fills with deletes.

**Test.** `TestReplayReadsTheLogOfACappedListOnce` in `internal/node/changelog`.
