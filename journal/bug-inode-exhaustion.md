# A file system without free inodes made a shard hang

**Found by** an independent test of the operator's tools on real processes. Reads timed out for 45 s.

**Cause.** Only free bytes decided whether a disk was full, so writes were admitted while a checkpoint waited, until the apply stopped.

**Fix.** The disk counts as full once a write of the store has failed twice for lack of space, until it succeeds. No inodes are reserved, so
writes that arrive before that can still stop the apply until inodes are freed.

**Test.** `TestDiskIsFullWhileAWriteWaitsDespiteFreeBytes`.
