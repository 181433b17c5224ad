# A dry run listed tags that a restore would not change

**Found by** two independent tests of the archive, on real processes.

**How it showed.** It counted expired keys as created, and a sorted set as changed after the sweeper had deleted its removed members.

**Cause.** It compared stored records, which also differ by encoding and by data that awaits the sweeper.

**Fix.** If the records differ, the leader runs the restore in a transaction that it rolls back, and compares the values before and after. A third test found that expired hash fields still counted, so those are left out too, as is a hash that has no other.

**Cost.** A dry run transfers each such tag to its leader, and locks it as the restore would. A leader of 0.5.0 still compares records.

**Test.** `TestDryRunComparesValuesAsClientsSeeThem` in `test/archive`.
