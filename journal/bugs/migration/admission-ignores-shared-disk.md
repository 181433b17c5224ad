# Migrations were admitted although their destinations' shared disk could not hold them all

**Found by** a review of the recorded limits.

**Cause.** Admission compared each replica's own imports with the free space, so only the rollback at the reserve caught the sum.

**Fix.** A replica reports its file system. Admission adds up the requested imports on it, and the running ones of shards on the same machines.
A node of an earlier release reports none, and counts as having its own disk.

**Cost.** Nodes under separate quotas of one file system count as sharing the smaller one.

**Test.** `TestAdmissionSumsTheImportsOfOneFileSystem`.
