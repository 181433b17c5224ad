# A restore deleted all keys and then filled a disk that several nodes shared

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** Four shards of 150 MiB were restored onto machines with one file system of 600 MiB each.

**Cause.** The check compared each replica's share with the whole free space.

**Fix.** Each replica also reports its growth and its file system, as boot ID and device number, through a new method. The command adds up the replicas of one
file system, both in the check and when it decides whether cleared data must be compacted first. Costs: the check is too strict for nodes under separate
directory quotas of one file system, and for nodes of 0.3.0, which count as sharing with their whole machine. Quotas were not tested.

**Test.** `TestRestoreSumsTheReplicasOfOneDisk`.
