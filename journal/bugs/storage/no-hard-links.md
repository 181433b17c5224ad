# Without hard links, all nodes exited at their first checkpoint

**Found by** an independent test of the operator's tools on real processes. They had acknowledged 14,500 writes, and did not start again.

**Cause.** Pebble's `vfs.LinkOrCopy` does not copy after `EPERM`, and each checkpoint is an ingestion.

**Fix.** A node tries a link at its start, and refuses such a file system.

**Test.** `TestFileSystemWithoutHardLinksIsRefused`.
