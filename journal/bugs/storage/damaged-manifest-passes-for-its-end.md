# A flipped bit in the MANIFEST went unnoticed or prevented a salvage

**Found by** directed tests of disk faults and the cluster simulation (`store-repair.md`).

**Symptom.** A shard stayed down after one bit of each replica's MANIFEST had flipped. A store that release 0.2.0 had restored has no restore
marker, so there the same damage could bring back old values.

**Cause.** Pebble takes a damaged record for the end of the MANIFEST, and an open that may write then deletes the tables of later records.

**Fix.** The store checks the MANIFEST before Pebble opens it. An invalid record is damage unless a power loss explains it: it is cut off, or
one of its sectors is zero. A salvage corrects one flipped bit in each record, in memory, by its checksum.

Worse damage to the MANIFEST or to the checkpoint record still makes a store useless to a salvage, for the reasons in
`journal/bugs/storage/salvage-of-damaged-records.md`. A truncated MANIFEST is [another bug](../backup/truncated-manifest-undoes-unmarked-restore.md). This was not run on a
directory of 0.2.0.

**Test.** `TestFlippedBitInTheManifestIsReportedAndSalvaged`, `TestOverwrittenEndOfTheManifestIsReportedAndATornOneIsNot` and
`TestChunksOfPebblesWriterAreValid`.
