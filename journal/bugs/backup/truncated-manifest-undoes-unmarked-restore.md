# A truncated MANIFEST brought back old values in a store that release 0.2.0 had restored

**Found by** directed tests of disk faults (`store-repair.md`; row J8).

**How it showed.** A follower was rebuilt under 0.2.0 and stopped. Its MANIFEST lost the last two records, and the cluster was upgraded. It then served 20 of 20 keys with overwritten values.

**Cause.** The MANIFEST ended between the two ingestions of the restore. That release wrote no restore marker, and the store's index was right, so the log replayed nothing.

**Fix.** Each store of an earlier release is [compared with its peers](../../../docs/design/replication.md#stores-of-earlier-releases) once, before it serves. The comparison uses the snapshots of
`slotkv verify`, so it works beside 0.4.0. A shard that starts with only such stores has no leader that could propose a marker, but then nothing is written, so it compares the applied states.

**What was tried first.** A check for the tables that the lost ingestion leaves behind. It [condemned intact stores](../storage/intact-old-store-is-declared-damaged.md), and its corrected form missed a
truncation that coincided with a kill during an ingestion. It also missed every store that 0.2.0 or 0.3.0 had opened since, because Pebble deletes those tables. It is removed.

**Limit.** The only running store of a shard [serves without a comparison](../storage/unverified-leader-serves-beside-other-stores.md) if 0.3.0 or later has opened it.

**Tests.** `TestLostManifestSuffixNeverUndoesARestoreOfRelease020`, the other tests of `comparison_test.go`, and the simulation's profile "diverged store".
