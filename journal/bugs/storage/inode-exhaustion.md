# A file system without free inodes made a shard hang

**Found by** an independent test of the operator's tools on real processes. Reads timed out for 45 s.

**Cause.** Only free bytes decided whether a disk was full, so writes were admitted while a checkpoint waited, until the apply stopped.

**Fix.** The disk counts as full once a write of the store has failed twice for lack of space, until it succeeds. Writes that arrived before that
could still stop the apply, so it is also full below 512 free inodes, or a tenth of all. A start takes its inodes from
[spare files](foreign-writer-takes-ballast.md).

**Test.** `TestDiskIsFullWhileAWriteWaitsDespiteFreeBytes` and `TestDiskIsFullBeforeItsInodesAreExhausted`.
