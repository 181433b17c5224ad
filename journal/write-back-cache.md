# A write-back cache in front of Pebble

## Problem

T4 needs over 400,000 writes a second on six cores for three replicas: 15 µs of CPU a write for everything.
A prototype had shown 545,000 a second on a map and 204,000 on Pebble, so the store was the gap. A `SET` also
reads the old record, for the key count, the type and the expiry index.

## Options

| Option | Result |
| --- | --- |
| One Pebble batch for each entry, without Pebble's log | Built first: commit 85de4ff. Figures below. |
| A hash table and an arena for each slot and generation | Not built. 16,384 arenas that grow by doubling waste up to half the budget and are all garbage after each checkpoint. |
| Shared recycled segments, a hash index for each slot, checkpoints by ingestion | Chosen: commit fcddca1. |

`go test ./internal/storage -run xx -bench 'OverwriteUniformKeys|GetUniformKeys' -args -keys 500000`, 256-byte
values, a budget of 559 to 595 MiB, four cores of a busy shared machine. CPU includes flushes and compactions.

| | Pebble batches | Cache |
| --- | --- | --- |
| leader (read, overlay, apply), CPU µs a write | 26.6, 27.4 | 3.5 |
| follower (apply), CPU µs a write | 12.3, 13.7 | 2.8; 1.5 with the prefetching of [write-path.md](write-path.md) |
| apply of 128 writes, p99 ms | 1.8 to 2.4 | 0.2 to 0.4 |
| read, CPU µs | 11.7 | 0.87 |

The alternating series ran out of its time limit, so there are one or two runs of each, not three. The gap is
far outside their spread. With the cache, a write costs 50 bytes of tables on that workload.

Other figures of the cache, one run each: 174,000 inserts a second into one slot on one goroutine (T6 needs
80,000); 237 MB/s of sorted keys through `Apply`; 364 MB/s from `Snapshot.ReadChunk`; 20 µs for a seek and a
write in a slot of 500,000 keys.

## Snapshots: copy or checkpoint

The simplest snapshot is a checkpoint. But 100 migrations would then write 100 small tables that span the whole
store, every eighth of which starts a compaction, and a full disk could not export. So small dirty sets are
copied in the background, and only large ones wait for a checkpoint. This was decided by reasoning, not measured.

## Imported tables go ahead of the durable index

A table could be ingested with the next checkpoint, which keeps recovery exact. The destination could then not
serve the slots before a flush of its whole cache. Instead the import runs at once and takes over the pending
clear of its slots. The model test crashes in between and replays. An excise cancels the compactions that it
overlaps, so while one runs, the import writes a range delete instead and accepts a later rewrite.

## Data larger than memory

One shard, `--memory 256MiB`, 2,700,000 values of 1,000 bytes (2.8 GB), on a machine with a load average above
100, so the times are upper bounds. One run.

| | |
| --- | --- |
| peak resident size through load, traffic and read-back | 221 MiB (leader), 192, 189 |
| the same after `verify`, sending a snapshot and a backup | 242 MiB |
| `slotkv verify` | 9.2 s |
| restart of a killed follower until it answers | 0.6 s |
| rebuild of a follower from an empty disk | 18.6 s (150 MB/s), at 55 MiB |
| `slotkv backup`, with its second read | 161 s (17 MB/s); pages travel as base64 in JSON, one at a time for each shard |

**A miss is the limit.** With 3,000,000 keys of 256 bytes, three times the cache, `SET` at pipeline 16 falls from
about 300,000 to 74,000 a second at 72 µs of CPU. A cold read takes about 25 µs inside Pebble with a warm page
cache, spread over the filters of each sublevel, the `pread`, decompression and the block cache; no part exceeds
a sixth. Smaller blocks and fewer sublevels were not tried.

## Wrong guesses and bugs

- **Bloom filters always pay.** With small keys, the filter of a 64 MB table is 1 MB. Once the filters exceed the
  block cache, each lookup loads one. Using those of the last level only while they fit, with index blocks of 8
  instead of 64 KiB and tables of at most 32 MiB, took a cold read from 129 to 59 µs of CPU (8,000,000 values of 48
  bytes, 50 MiB). It changed nothing where they fit (63 and 61 µs).
- **Percentages of the budget are enough.** A 732 MB move at `--memory 256MiB` peaked at 258 to 277 MiB. glibc gave
  each thread an arena, which nearly doubled the block cache: one arena took the peak from 258 to 231 MiB.
  Reserving Raft's fixed buffers and more slack took it to 208 MiB.
- **Pebble knows its garbage.** Its estimate for range deletes was 1.8 MB where 6.6 MB were dead, so exported slots
  could keep their space. The store now measures the ranges of emptied slots itself.
- **Deletes free a full disk.** One small table of deletes spans the store, and its compaction rewrites everything,
  which did not fit. On a full disk, checkpoints now cut their tables at the boundaries of the stored data.
- **Size estimates add up.** They count whole blocks, so splitting a slot by repeated small estimates never ended.
- **A deadlock**, found by reading: `Restore` waited for a checkpoint while it held the mutex that the checkpointer
  was waiting for.
- Pebble's in-memory file system takes a read lock twice in `Link`, and so deadlocks with `CrashClone`. The test
  serializes the two.

## Cheaper misses

With 3,000,000 keys, a miss was 45% of six cores. Two thirds of that was spent on opening an iterator, a table and a
filter in each of about nine levels, and an iterator also reads the block of every older version. Busy machine, tmpfs,
SET at pipeline 16, three alternating runs:

| Build | 1,000 a second | Leader's CPU over the load generator's |
| --- | --- | --- |
| an iterator for each lookup | 74, 82, 77 | 8.6, 7.4, 7.3 |
| Pebble's `Get`, unless recent lookups found nothing | 89, 94, 69 | 7.2, 6.7, 7.2 |
| and `SET` does not cache the value that it replaces | 91, 77, 75 | 6.6, 7.7, 6.7 |

The first gains about 10%, the second nothing measurable; it stays because those copies displaced live records.

A `SET` that does not read at all was not built. It needs the old record for the exact key count, the expiry index and
the members of a replaced collection. Deferring those needs a new kind of effect, so a new stored format, and moves
the read into the checkpoints of all three replicas. Fewer sublevels would cut the cost further, for more compaction.
