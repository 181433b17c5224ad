# Overwrites filled a small disk while a slow reader or an import postponed compaction

**Found by** a review of the limits of the compaction of overwritten values.

**Symptom.** With a slowly read reply on each replica, overwrites of 200 MiB on disks of 700 MiB got `OOM` after 462 MiB. Overwrites on the
destination of a slow migration made it roll back for lack of space. Both disks were below the documented size.

**Cause.** A reader pins all tables, not only those of its key, and may take as long as it makes progress. During an import, a compaction
would copy the staged tables, and the store does not know how much of the spare space the import still needs.

**Tried.** Compacting regardless [fills the disk sooner](slow-reader-makes-compaction-fill-disk.md), and
[fails imports without any overwrite](../migration/compaction-fails-admitted-import.md).

**Fix.** Once the replaced tables that readers keep, with those that wait for a compaction, exceed half of the spare space, the node disconnects streamed replies
that are over 10 s old. With all of the spare space as the threshold, one run of three still got `OOM`.
An import postpones compaction only until other writes have taken a third of its spare space, and more than twice its staged tables, which a compaction copies.

**Cost.** A slow reader on an almost full disk loses its connection. Migrations still keep the data that they read ([backups do not](../backup/backup-garbage-refuses-writes.md)), and staged tables above a quarter
of the spare space still postpone compaction. The documented disk size allows for both.

**Test.** `TestOverwritesBesideAnImportAreCompacted`, `TestViewsAreLimitedOnlyWhileTheyKeepNeededSpace` and `TestCloseStreamsOlderThanKeepsYoungerStreams`.
