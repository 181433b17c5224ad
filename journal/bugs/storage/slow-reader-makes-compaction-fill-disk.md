# A slowly read reply made the compaction of garbage fill the disk

**Found by** an independent check of [the compaction of overwritten values](overwritten-values-fill-disk.md), which caused it.

**Symptom.** A shard had 600 MiB on disks of 1,400 MiB, and two clients read a value of 30 MB at 100 KB/s. After 60 MiB of overwrites,
71 MiB were free, and every write got `OOM` until the readers ended.

**Cause.** A streamed reply pins Pebble's tables, but only snapshots postponed the compaction. It rewrote the whole store and freed nothing.
The compaction of deleted keys had no such check at all.

**Fix.** Every pinned version now counts, as do tables with another hard link, for both compactions. Before each step they also wait
until the replaced tables are below a quarter of the spare space, whatever the age of their reader. A running step fails, which deletes
its outputs, when a reader outlasts 1 s or, for overwritten values, before the outputs make the disk full. Deleted keys may still
borrow the reserve for one step, or an almost full disk could never free them. Readers are ignored once the disk has been full for 10 s.

Checks between the steps alone failed the reproduction in three runs of three. One step rewrote up to 207 MiB, and a reader that
began during it kept all of its inputs.

**Cost.** Unless twice the store is spare, deleted keys too stay on disk while a reader is open ([later only one of over 10 s](short-readers-keep-deleted-keys.md)). A failed step is wasted work, and can
fail up to three of Pebble's own compactions, which are repeated.

**Test.** `TestCompactionOfGarbageLeavesSpaceThatOthersNeed`, `TestCompactionStopsOnceItsInputsStayOnTheDisk`,
`TestCompactionOfGarbageUsesTheReserveOnlyOnAFullDisk`, `TestReaderFailsARunningCompactionOfGarbage`,
`TestFailedCompactionsKeepAllValues` and `TestReaderPostponesTheCompactionOfAFullDiskOnlyBriefly`.
