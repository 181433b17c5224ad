# Extents for large collections

## Problem

A prototype that stored each inventory as one extent of compressed pages, with later writes as deltas in memory, spent 8 µs on misses, logins and compaction where the product spent 32.
But it also had direct reads, 15 KB of memory for each player, and no recovery. The question is what the layout alone saves at equal memory.

## A lower bound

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

## Extents in the product

c2cb028e is an encoding for hashes of 256 to 8,192 fields. The extent is a run of pages of 1 to 2 KB by the hash of the name, a field's own key is its delta, and the leader
writes a new extent once about an eighth of the fields have one. **Its pages are values in the LSM tree, not files beside it**, so migrations, backups and recovery needed no change. It knows only lookups, writes and listings, and passed the benchmark's checks.

`test/fullsize/compare_layouts.sh` of that commit uses one slot of the shape `hash` (732 MB), `--memory 256MiB` and 65% of each table out of the page cache. These are three alternating runs on a quiet machine
of 32 cores. CPU time and writes are those of all nodes.

| | A key for each field | Extents |
| --- | --- | --- |
| Load: s; CPU s; MB written | 9.1-9.3; 63-64; 5,780-5,880 | 7.7-7.8; 63-64; 5,430-5,520 |
| 300,000 operations offered in 15 s: s taken; CPU s; MB written | 15.4-15.8; 160-164; 1,580-1,970 | **21.9-22.3; 216-220; 3,330-3,440** |
| Their p99, s | 0.4-1.0 | **6.9-7.4** |
| Tables after the load; after serving, MB | 665-675; 590-732 | 709-721; 699-720 |
| Backup: s; CPU s; MB | 6.0-6.1; 12.9-13.7; 498-502 | 4.5-5.0; 8.7-9.5; 498-500 |
| Migration: s; CPU s | 1.7-2.0; 8.8-11.3 | 1.9-2.1; 8.5-10.8 |

**That rate overloaded both layouts**, and the nodes were not pinned, so their CPU time for an operation is several times the usual and only compares the two. So serving was measured again with
`test/fullsize/measure.py --bench-flags '--shape hash --slots 0-1' 'pooled --connections 128'`, in alternating runs of 12 s on a busy machine.

| Run | A key for each field: ops/s; µs of the leader; of both followers | Extents |
| --- | --- | --- |
| after the load | 19,166; 101; 84 | 16,610; 104; 47 |
| second | 39,041; 63; 20 | 32,143; 78; 24 |
| third | 37,203; 59; 20 | 26,489; 81; 28 |

The extents write twice as much, because a rewrite replicates and compacts 300 KB for 250 purchases of 200 bytes. A field without a delta also costs a second lookup, and caches a page instead of itself; they were not profiled. With 256 connections their load ran out of client memory.

## Decision

The keys stay. Extents gain 15% in a load and 20% in a backup, and serve 13 to 29% less.

Extents in files beside the tree would not replicate their rewrites, and were not built: by the lower bound they save at most 7 µs of 54 to 80 on a third of the players, and they touch every reader and writer of tables. This design would keep that part smallest:

| Question | Answer | Reason |
| --- | --- | --- |
| Is it replicated? | No. Effects stay puts and deletes of fields, and each replica chooses its own encoding. | Apply never reads, and the change log, checksums and backups keep their format. |
| What are the deltas? | The record cache and the upper levels. An extent replaces only the last level's keys of one version. | Deltas in memory alone would pin the Raft log until each extent is rewritten. Through the levels they also gather for longer, which lowers the writes. Lookups keep their filter probes. |
| How is one written? | In place of a compaction into the last level: write and sync the extent, then ingest its directory record with an excise of the merged keys, under `ingestMutex`, unless a checkpoint has touched them since. | A crash leaves either state. Many extents must share one ingestion, because each syncs the MANIFEST, and Pebble excises one range at a time. This is the open problem. |
| Who reads it? | `diskCursor` and `disk.getValue`, as the oldest layer. | Views, snapshots, backups and checksums then need no change. |
| How does it travel? | Table transfers send extents as a second kind of file, from cluster version 5 on. | Decoding them would slow migrations. |
| What else changes? | The scrubber, the salvage, the estimates of size, and the collection of replaced extents under package `space`. | |
