# A shard could not restart while another program kept its disks full

**Found by** a review of the recorded limits, and shown on real processes. Two of three nodes ended with `MANIFEST flush failed`.

**Cause.** A starting node deleted its ballast, and the other program took that space first.

**Fix.** The store keeps empty files with allocated blocks. On an exhausted disk, Pebble's manifest, its small files and the first
segment of the Raft log are made by renaming one, so neither blocks nor inodes are free in between. The manifest also allocates
128 KiB ahead of its writes, because Pebble ends the process if one fails.

**Cost.** 15 files, with 1.2 MB and 0.02% of the store. They last for three starts, and return when 16 MiB are free. A checkpoint still
needs free space, so deletes free nothing while the other program takes all of it.

No store can keep freed blocks from another program. It can only reuse what it has allocated, and a checkpoint of up to a third of the record cache would need that much in spare files at all times. Use a quota or a separate file system.

**Test.** `TestStoreAndLogStartWhileAnotherProgramTakesAllFreedSpace`. The expected failure `shared_disk_refuses_writes_after_deletes` shows what remains.
