# A file system that reports no size counted as full

**Found by** an independent test of the operator's tools on real processes. On tmpfs with `size=0`, no slot could move and no replica could be rebuilt.

**Cause.** The code expected an error for such a file system, and `statfs` returns zeros.

**Fix.** The store, the replica, the heartbeat and the importer's spool treat a size of 0 as unknown.

**Test.** `TestFileSystemWithoutASizeAcceptsBulkWrites`.
