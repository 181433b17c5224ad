# The first start after an upgrade failed without free inodes

**Found by** an independent test of the operator's tools.

**How it showed.** Another program took all inodes of a node of 0.3.0, for which `ok-to-stop` still passed. The new binary exited with "no space left on device", and started once
inodes were free. No data was lost.

**Cause.** The [spare files](../storage/foreign-writer-takes-ballast.md) exist only once this release has run. A start creates a MANIFEST, its marker, an options file, a write-ahead log
and a segment of the Raft log, and 0.3.0 leaves at most two ballast files.

**Fix.** If a file cannot be created and no spare one is left, the store first deletes the earlier process's write-ahead log, which has no entries, and its options file.
On the directory of a node of 0.3.0, the new binary then started, reported a full disk, and its Raft log waited for an inode. `verify` passed once inodes were free.

A program that takes each inode the moment it is freed can still make this one start fail. No start can prevent that, because 0.3.0 has left too few files to rename.

**Test.** `TestStoreOfAnEarlierReleaseOpensWithoutFreeInodes`.
