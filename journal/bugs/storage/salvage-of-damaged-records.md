# A salvage retried forever if the ownership records, the checkpoint record or the MANIFEST were damaged (partly fixed)

**Found by** the cluster simulation (`store-repair.md`).

**Symptom.** No replica had an intact store, and the earliest store had one of those faults. The shard stayed unavailable.

**Cause.** The replay reads the ownership records, so they were accepted only from a store at exactly the same index. Without the checkpoint
record a store has no index, and without the MANIFEST no list of live tables.

**Fix.** The ownership records may now come from any store before the next ownership entry in the log. The replay then counts the writes of
a live export twice, which overstates its lag and may make it fail.

One flipped bit is corrected [in the MANIFEST](damaged-manifest-passes-for-its-end.md), and in the blocks that lead to the checkpoint record. Of 854 flips, one in each
byte of that record's table, 819 made the store unusable before, and 18 do now; none gave a wrong index. The footer has no checksum. Worse damage passes for one bit with a
probability of up to 3 in 100,000, so corrected blocks supply only the index and its checks, never a key.

**Second fix.** The record's table now ends with a tombstone whose key holds the index. The MANIFEST stores each table's largest key, so it has a second copy, atomically and without a further write.
A salvage takes it whenever the table is unreadable, but only if the tombstone is the newest write of that key range, because an earlier release writes records without one. Earlier releases do not see a tombstone.
A live key would outlast compactions too, but would be stale after a return to an earlier release. With eight overwritten bytes in all three records, the shard now recovers.

**What remains.** Several changed bits in the MANIFEST, or in a record that an earlier release has written or a compaction has taken to the last level; or a missing table of the record. That blocks a salvage only if no other store has the needed ranges; the shard is then recovered from a backup.

| Option | Result |
| --- | --- |
| Rebuild the MANIFEST by ingesting the tables in the order of their numbers | Tried: a slot that had been cleared and then given one key came back with 368. Only the MANIFEST holds the bounds of excised tables. |
| Skip the damaged record of the MANIFEST | Reasoned: the record may have added or excised tables, so keys would be lost or revived without an error. |
| Take the index from an earlier checkpoint record, or from the start of the log | Reasoned: the replay would run against later ownership records, and reject or repeat entries. A store that is older than its log would pass unnoticed. |
| Write a second copy of the MANIFEST | Not built: it adds a write to every ingestion and compaction, also on a full disk, for a case in which no replica has an intact store. |

**Test.** `TestSalvageTakesDamagedMetadataFromALaterStore`, `TestOwnershipEndsBeforeTheNextOwnershipEntry`, `TestFlippedBitInTheCheckpointRecordIsSalvaged`
and `TestCheckpointRecordOfAnEarlierReleaseIsSalvagedOnlyFromItsTable`. The expected failures `damaged_manifest_is_not_salvaged` and `old_checkpoint_record_is_not_salvaged` show what remains.
