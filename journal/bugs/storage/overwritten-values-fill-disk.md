# Overwritten values filled the disk, and every write then got `OOM`

**Found by** an independent test of the storage on real processes.

**Symptom.** A client overwrote 250 MiB of hashes on disks of 700 MiB, until writes were refused for good. With `--memory 2GiB`, a
store of 1.1 GB reached 5.5 GB.

**Cause.** Level 0 and the base level each hold about eight checkpoints, whose size follows `--memory`. The reclaimer compacted only for
Pebble's estimate of deleted bytes, which omits overwritten values. Refused writes started no further compaction.

**Fix.** The size of the tables above the last level stands in for the garbage. When it has taken a quarter of the space above the
reserve, the store is compacted, faster as that share grows. Above half, checkpoints and so writes slow down. A full disk is
compacted whatever the share, because a small value can hide a large one. Replaced tables are deleted at once when they pile up.

On a busy machine the one connection of the large reproduction was too slow to show the bug, so a copy with twelve was run. On disks of
the documented size, the stores of 1.1 GB peaked at 4,108 MiB with 223 refused writes before the fix, and at 2,793 MiB with none after it.

**Cost.** A disk with little spare space compacts more often, also for new data, which cannot be told from overwrites. While a backup or
a migration holds a snapshot on such a disk, the compaction waits, because it would free nothing.

**Test.** `TestOverwrittenValuesAreFreedBeforeTheDiskIsFull`, `TestFullStoreFreesValuesThatSmallOnesHaveReplaced` and
`TestSnapshotPostponesTheCompactionOfGarbageThatItKeeps`.
