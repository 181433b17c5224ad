# Bugs of storage

Common causes:

- Free space was checked once, in bytes, before work without a bound.
- An assumption about Pebble's handling of errors and files was not checked against its source.
- Replicas do the same work at the same moment, so they fail together, and each waits for an intact one.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [An unreadable table caused a busy loop while the store opened](busy-loop-on-unreadable-table.md)
- [The copy of an unverified store counted as verified](copy-confirms-unverified-store.md)
- [An imported table that was damaged on every replica stopped its shard](damaged-import-is-not-salvaged.md)
- [One flipped bit in a large field hung its hash tag for minutes](damaged-large-block-hangs.md)
- [A flipped bit in the MANIFEST went unnoticed or prevented a salvage](damaged-manifest-passes-for-its-end.md)
- [A new data directory was not synced in its parent](data-directory-entry-not-synced.md)
- [A file system that reports no size counted as full](file-system-without-size.md)
- [A shard could not restart while another program kept its disks full](foreign-writer-takes-ballast.md)
- [An imported table with a damaged footer on every replica stopped its shard](import-is-not-salvaged-after-stores-are-set-aside.md)
- [A file system without free inodes made a shard hang](inode-exhaustion.md)
- [An intact store of 0.2.0 was declared damaged after a kill within an ingestion](intact-old-store-is-declared-damaged.md)
- [One flipped bit in a manifest passed `backup check`, and prune then deleted needed data](manifest-without-checksum.md)
- [A start without one empty file deleted every table](missing-marker-deletes-tables.md)
- [A large `COPY` used up the disk reserve, so that reads and deletes hung](multi-entry-write-exhausts-disk-reserve.md)
- [Without hard links, all nodes exited at their first checkpoint](no-hard-links.md)
- [Overwrites filled a small disk while a slow reader or an import postponed compaction](overwrites-outlast-postponed-compaction.md)
- [Overwritten values filled the disk, and every write then got `OOM`](overwritten-values-fill-disk.md)
- [A queue of constant size in a sorted set or a stream grew on disk without a limit](queue-garbage-grows.md)
- [A repair on disks over half full deleted the last readable copies of a key](repair-deletes-last-readable-copies.md)
- [After forced recoveries of both shards of a migration, the repair deleted the only copy of the keys](repair-deletes-only-copy.md)
- [A salvage retried forever if the ownership records, the checkpoint record or the MANIFEST were damaged (partly fixed)](salvage-of-damaged-records.md)
- [A salvage could take a key range from an unverified store although a verified one had it](salvage-prefers-unverified-peer.md)
- [Damage that the scrubber found on all three replicas was never repaired](scrubbed-damage-on-all-replicas.md)
- [Overlapping replies of a few seconds kept the space of deleted keys](short-readers-keep-deleted-keys.md)
- [Overlapping replies of under 1 s slowed the compaction of overwritten values](short-readers-slow-garbage-compaction.md)
- [A short read of a table during an import deleted other slots' keys](short-table-read-in-excise.md)
- [A slowly read reply made the compaction of garbage fill the disk](slow-reader-makes-compaction-fill-disk.md)
- [A few small checkpoints made one compaction rewrite the whole store](small-checkpoints-join-level-0.md)
- [A large `SPOP` used up the disk reserve](spop-exhausts-disk-reserve.md)
- [A node took up to 22 s to start, and logged nothing](start-waits-for-compactions.md)
- [A shard without a checkpoint was not salvaged](store-without-checkpoint-is-not-salvaged.md)
- [An unverified leader served although another store could decide](unverified-leader-serves-beside-other-stores.md)
- [A shard that served from an unverified store never replaced its dead replica](unverified-shard-is-never-repaired.md)
- [An unverified store of an earlier release gave out its data](unverified-store-gives-out-data.md)
- [A failed or cancelled compaction of deleted data crashed the node](withdrawn-manual-compaction-panics.md)
