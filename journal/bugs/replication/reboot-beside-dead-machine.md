# A reboot beside a dead machine stops the group until `trust-disks`, which no protocol can avoid (open)

**Found by** the design of the recovery (`clean-shutdown.md`).

**Symptom.** C is dead, and B loses power and returns with an intact disk. A and B are a majority, and wait.

**Cause.** Take two histories. In the first, B's disk is copied just before B loses power, and nothing else happens. In the second, B and C
then commit a write that A never hears of, C dies, and B reboots with the copy. The disks and memories of A and B are identical in both, so
they must act alike. If they elect a leader, the second history loses an acknowledged write with only one old disk, which the product
promises to survive.

**Fix.** None is possible while that promise holds. Evidence would have to lie outside all that a restore replaces, and be written before B
and C commit without A. The controllers could hold it, but then no shard could lose a replica while the controllers are down, and the
controllers' own group has the same problem. `trust-disks` supplies the one fact that tells the histories apart. A clean stop
can [leave a record](../../clean-stop-record.md).

**Test.** `TestStatusNamesAMissingProofAndOneCommandResumesTheCluster` shows the wait, and `TestDamagedReplicaDoesNotElectALaggingOne` the
second history. The known bug is `reboot_beside_dead_machine_stops_shard`.
