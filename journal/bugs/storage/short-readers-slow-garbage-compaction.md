# Overlapping replies of under 1 s slowed the compaction of overwritten values

**Found by** an independent check of [the fix for slow readers](slow-reader-makes-compaction-fill-disk.md), which caused it.

**Symptom.** Each replica streamed overlapping replies of 0.7 s, and overwrites of 200 MiB at 30 MiB/s got `OOM` on disks of 800 MiB.

**Cause.** After every output table, the compaction waited for the open readers, to learn whether one was slow.

**Fix.** It stops waiting once it has waited 1 s in total.

**Cost.** A slow reader that begins in the last second of a later step keeps the inputs of that step. Replies of over 1 s still
[postpone the compaction](overwrites-outlast-postponed-compaction.md).

**Test.** `TestCompactionDoesNotWaitForReadersAfterEveryTable`, which fails without the fix. The reproduction failed in all three runs of the check. On an overloaded
machine it later passed three runs each with and without the fix, so those runs do not confirm the fix.
