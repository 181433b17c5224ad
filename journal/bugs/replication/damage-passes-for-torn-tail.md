# `trust-disks` resumed a log that a flipped bit had shortened

**Found by** an independent test of disk faults on real processes.

**Symptom.** After a power failure, one bit flipped in the last segment of one of the two replicas that held 200 acknowledged keys. A
truthful `trust-disks` resumed it beside the lagging third replica, and 100 keys were lost.

**Cause.** Any invalid record counted as a torn tail, and a file with an invalid header or first batch as a prepared segment. After a reboot
no durability marker shows the loss.

**Fix.** Without a marker, `raftlog.Open` examines what follows the last valid batch. It is damage if a later batch follows the invalid one,
if one flipped bit explains the invalid record (the CRC gives that away), or if a header is neither valid nor zero. Such a replica rejoins
under a new member ID and cannot be trusted.

Damage of several bits that leaves no later batch remains indistinguishable from a torn write; see `journal/bugs/replication/overwritten-last-block-is-trusted.md`.
The cost is one more read of up to two segments at a start after a reboot, and a needless rejoin if a torn record happens to be one bit from
a valid one.

A file that does not end at a sector boundary counts as damaged too (`TestTruncatedSegmentIsDetectedWithoutAMarker`).

**Test.** `TestFlippedBitInTheLastSegmentIsDetectedWithoutAMarker` flips a bit in every byte, and
`TestErasedSectorBeforeLaterBatchesIsDetectedWithoutAMarker` erases sectors; both failed before. `TestTornBatchIsNotDamage` loses every
subset of a batch's sectors.
