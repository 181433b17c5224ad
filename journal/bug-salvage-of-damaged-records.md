# A salvage retried forever if the ownership records, the checkpoint record or the MANIFEST were damaged (partly fixed)

**Found by** the cluster simulation (`store-repair.md`).

**Symptom.** No replica had an intact store, and the earliest store had one of those faults. The shard stayed unavailable.

**Cause.** The replay reads the ownership records, so they were accepted only from a store at exactly the same index. Without the checkpoint
record a store has no index, and without the MANIFEST no list of live tables.

**Fix.** The ownership records may now come from any store before the next ownership entry in the log. The replay then counts the writes of
a live export twice, which overstates its lag and may make it fail.

The other two faults remain, and were only reasoned about. The MANIFEST alone holds the sequence numbers of ingested tables and the bounds
of excised ones, so a store rebuilt from its files could revive deleted values. A store without a checkpoint record could still serve as a
source, at the highest index that it may have, but that is not built. Either fault blocks a salvage only if no other store has the needed
ranges; the shard is then recovered from a backup.

A chunk's checksum has 32 bits, so it cannot correct 8 overwritten bytes, and the peers have other files. Only a second copy of the MANIFEST could. That was not built:
it adds a write to every ingestion and compaction, also on a full disk, for a case that needs such damage on all three replicas.

**Test.** `TestSalvageTakesDamagedMetadataFromALaterStore` and `TestOwnershipEndsBeforeTheNextOwnershipEntry`. The expected failure `damaged_manifest_is_not_salvaged` shows what remains.
