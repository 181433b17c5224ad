# Extents for large collections

## Problem

A prototype that stored each inventory as one extent of compressed pages, with later writes as deltas in memory, spent 8 µs on misses, logins and compaction where the product spent 32.
But it also had direct reads, 15 KB of memory for each player, and no recovery. The question is what the layout alone saves at equal memory.

## Measurement

```sh
go test ./internal/storage -run xx -bench Extents -benchtime 1x -args -keys 1100000 -budget-mib 13   # and 4
```

It runs the inventory operations of the full-size mix on 537 players, with a warm page cache. The figures are for each operation of the whole mix, and three runs agreed within 3%.
The extents are a lower bound: they have no field names, iterator, locks, syncs or allocation of space, and their deltas get half of the store's memory.

| Store's memory for each player | Layout | CPU µs | Bytes written |
| --- | --- | --- | --- |
| 25 KB, as 2.9 GB at `--memory 512MiB` | a key for each field | 11.0 | 123 |
| | extents | 3.7 | 242 |
| 7.6 KB, as 50 GB at `--memory 2GiB` | a key for each field | 32.1, and 12.2 since [indexes may take more memory](command-cpu.md) (two runs) | 170, then 192 |
| | extents | 5.4 | 798 |

So the layout saves **at most 7 µs** of a leader's 70 to 80, not the estimated 12 to 16, and writes two to four times as much. Of the 11 µs, logins are 4.1, of which the extents skip the
iteration that a reply needs anyway. Point reads are 4.8 and compaction 1.5. The larger store of a real shard has one more level, so its compaction costs more than here.

Only the shape `hash` would gain. The collections and most strings of the other two shapes are packed into their key records. Migration, backup and space were not measured.

## Decision

Not built. By itself it cannot bring the leader to 55 µs, and it touches every reader and writer of tables. If it is built, this design keeps that part smallest:

| Question | Answer | Reason |
| --- | --- | --- |
| Is it replicated? | No. Effects stay puts and deletes of fields, and each replica chooses its own encoding. | Apply never reads, and the change log, checksums and backups keep their format. |
| What are the deltas? | The record cache and the upper levels. An extent replaces only the last level's keys of one version. | Deltas in memory alone would pin the Raft log until each extent is rewritten. Through the levels they also gather for longer, which lowers the writes. Lookups keep their filter probes. |
| How is one written? | In place of a compaction into the last level: write and sync the extent, then ingest its directory record with an excise of the merged keys, under `ingestMutex`, unless a checkpoint has touched them since. | A crash leaves either state. Many extents must share one ingestion, because each syncs the MANIFEST, and Pebble excises one range at a time. This is the open problem. |
| Who reads it? | `diskCursor` and `disk.getValue`, as the oldest layer. | Views, snapshots, backups and checksums then need no change. |
| How does it travel? | Table transfers send extents as a second kind of file, from cluster version 5 on. | Decoding them would slow migrations. |
| What else changes? | The scrubber, the salvage, the estimates of size, and the collection of replaced extents under package `space`. | |
