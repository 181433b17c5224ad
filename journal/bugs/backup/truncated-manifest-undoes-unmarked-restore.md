# A truncated MANIFEST brought back old values in a store that release 0.2.0 had restored

**Found by** directed tests of disk faults (`store-repair.md`; row J8).

**How it showed.** A follower was rebuilt under 0.2.0 and stopped. Its MANIFEST lost the last two records, and the cluster was upgraded. It then served 20 of 20 keys with overwritten values.

**Cause.** The MANIFEST ended between the two ingestions of the restore. That release wrote no restore marker, and the store's index was right, so the log replayed nothing.

**Fix.** The lost ingestion leaves its tables behind. A store that 0.2.0 was the last to open, which its OPTIONS file shows, is first opened read-only. It counts as damaged if its
MANIFEST lists only ingested tables of the last level, no deltas are pending, and the directory has a later table. A salvage does not use it either.

The first version of this check [condemned intact stores](../storage/intact-old-store-is-declared-damaged.md). It now misses a truncation that coincides with a kill during a checkpoint or an import. If 0.2.0 or
0.3.0 has opened the truncated store, Pebble has deleted those tables, and only `slotkv verify` shows the damage.

**Why those cases remain.** This follows from the source of 0.2.0 and was not tested.

| Case | Evidence | Obstacle |
| --- | --- | --- |
| Opened since by 0.2.0 or 0.3.0 | None. The store is consistent, and its index is right. | Nothing tells it from an intact store, so every old store would be suspect. |
| Killed during a checkpoint or import | A later table that is no prefix of a file in the scratch directory was not left by that ingestion. | It may be the output of a compaction that the restore's excise cancelled. After a restore without deltas, that store is intact. The present check has the same ambiguity if the scratch directory is empty. |

So the second case can be suspected, but only the peers can decide it. That needs a checksum of all three stores at one index, and two that agree, before the replica leads or sends a snapshot.
Without such peers it would have to serve anyway. That comparison is not built; `slotkv verify` makes it on request.

**Test.** `TestLostManifestSuffixNeverUndoesARestoreOfRelease020`. The case above was repeated with the binary of 0.2.0, for each length of the MANIFEST.
