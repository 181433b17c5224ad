# A truncated MANIFEST brought back old values in a store that release 0.2.0 had restored

**Found by** directed tests of disk faults (`store-repair.md`; row J8).

**How it showed.** A follower was rebuilt under 0.2.0 and stopped. Its MANIFEST lost the last two records, and the cluster was upgraded. It then served 20 of 20 keys with overwritten values.

**Cause.** The MANIFEST ended between the two ingestions of the restore. That release wrote no restore marker, and the store's index was right, so the log replayed nothing.

**Fix.** The lost ingestion leaves its tables behind. A store that 0.2.0 was the last to open, which its OPTIONS file shows, is first opened read-only. It counts as damaged if its
MANIFEST lists only ingested tables of the last level, no deltas are pending, and the directory has a later table. A salvage does not use it either.

The first version of this check [condemned intact stores](../storage/intact-old-store-is-declared-damaged.md). It now misses a truncation that coincides with a kill during a checkpoint or an import. If 0.2.0 or
0.3.0 has opened the truncated store, Pebble has deleted those tables, and only `slotkv verify` shows the damage.

**Test.** `TestLostManifestSuffixNeverUndoesARestoreOfRelease020`. The case above was repeated with the binary of 0.2.0, for each length of the MANIFEST.
