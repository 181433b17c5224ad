# Overwrites fill a small disk while a slow reader or an import postpones compaction (open)

**Found by** a review of the limits of the compaction of overwritten values.

**Symptom.** With a slowly read reply on each replica, overwrites of 200 MiB on disks of 700 MiB got `OOM` after 462 MiB. Overwrites on the
destination of a slow migration made it roll back for lack of space. Both disks were below the documented size.

**Cause.** A reader pins all tables, not only those of its key, and may take as long as it makes progress. During an import, a compaction
would copy the staged tables, and the store does not know how much of the spare space the import still needs.

**Tried.** Compacting regardless [fills the disk sooner](bug-slow-reader-makes-compaction-fill-disk.md), and
[fails imports without any overwrite](bug-compaction-fails-admitted-import.md). Disconnecting readers when space is low, and compacting only
outside the importing slots, were not tried.

**Test.** The known bugs `overwrites_fill_disk_beside_slow_reader` and `overwrites_roll_back_import`.
