# Snapshot transport, pacing and the cutover stall

## Method

Two shards on six cores of a 32-core VM, `slotkv bench --workload mixed --rate 30000` on eight other cores, and
incompressible values of 1 KiB in slots 0-1999. The disk writes 1.5 GB/s, so three replicas allow 500 MB/s. Latencies
are in ms, for all slots. Each line is one or two migrations, and most were not repeated. The tables come from four
VMs, whose figures are not comparable: the same setting varied by up to 2x in time and 4x in p99.9.

The traffic alone costs 120 to 160 µs of CPU per operation, or about four of the six cores.

## Inline chunks against staged tables (1 GB, not paced)

| Variant | Seconds | p99.9 before, during | Note |
| --- | --- | --- | --- |
| Inline, 3 x 256 KiB in flight | 10.6 | 4.0, 42 | 12 CPU-s above the traffic |
| Tables from a follower, 2 in flight | 4.4, 4.9, 5.9 | 3.1-3.5, 45-48 | 2 to 5 CPU-s |
| 1 in flight | 6.6 | 4.1, 25 | |
| 3 in flight | 7.3 | 17, 175 | the cores saturate, and the rate falls |
| Sent by the leader | 5.1 | 9.7, 106 | the same rate, twice the tail |
| Tables of 32 MB instead of 8 | 6.6 | 20, 178 | |
| Page cache on all replicas | 3.5 | 4.0, 21 | but 5.6 s and 45 ms on the third VM |
| Direct I/O on all replicas | 4.1 | 5.1, 82 | the new leader then reads the disk |

Tables won, with direct I/O on followers only; the evidence for that last choice is mixed. Inline chunks remain,
because they need only a quorum.

A table is synced on all members before its entry is proposed, and a member that lacks it fetches it at apply.
Gating Raft's append on the file would allow staging with a replica down, at the price of a hook in the append path.

Profile of three migrations of 526 MB without traffic, on a loaded machine (20 CPU-s): file writes 24%, the source's scan 18% (a third of
it allocation in the block cache), sockets 16%, unlinking the old copy 6%. Compression is not the
cost; the kernel's copies are.

## Protecting the clients (500 MB)

| Variant | Seconds | p99.9 before, during |
| --- | --- | --- |
| Not paced, page cache on all replicas | 5.4, 5.5 | 4.2 and 44; 43 and 42 |
| The same on tmpfs | 2.4, 2.7 | 5.1 and 3.9; 17 and 13 |
| Fixed 100 MB/s | 5.5 | 12, 21 |
| Fixed 200 MB/s, one table, blocks of 128 KiB | 5.8 | 10, 11 |
| Fixed 200 MB/s, direct I/O on followers | 3.3 | 10, 13 |
| Threads at nice 19 | 8.9 | 15, 23, and a stall of 52 ms |
| `SCHED_IDLE` | 14.1 | 12, 55 |
| `SCHED_IDLE` on tmpfs | 11.6 | 7.1, 5.8 |
| `SCHED_IDLE`, idle I/O class, blocks of 128 KiB | 13.8 | 10, 13 |
| Paced by commit latency, tolerance 1.5 | 3.6 | 36 (disturbed), 21 |
| The same, tolerance 2 | 3.6 | 7.5, 17 |

The guess that a low thread priority would give both a high rate and a low tail was wrong. An idle-class thread moved
43 MB/s even on tmpfs: the traffic's many short wake-ups leave almost no core idle. It also holds a Go processor while
it is descheduled. The tail on tmpfs shows that the CPU causes a third of it, and the shared disk the rest.

Pacing by the destination's mean commit latency was kept. With 1 GB and two tables in flight:

| | Seconds | p99.9 during |
| --- | --- | --- |
| Not paced | 5.2, 6.2, 8.4 | 32, 56, 28 |
| Paced | 9.6, 12.2, 14.4 | 16, 14, 31 |
| Not paced, one table in flight | 6.4 | 14 |

The last line led to one table in flight for each 256 MB/s of the pace.

## The cutover stall (T1)

With 200 slots of about 1 MB, the hold was never the longest stall. A profile showed each migration as a burst of
tens of CPU-ms, mostly in applying chunks and in the checkpoints that they cause. 40 cutovers each:

| Inline chunks | p99.9 before, during | Longest operation |
| --- | --- | --- |
| 3 x 256 KiB | 6.8, 11.5 | 16 |
| 1 x 64 KiB at 12 MB/s | 5.0, 8.1 | 12 |
| 1 x 32 KiB at 48 MB/s (kept as the start) | 6.2, 5.7 | 10 |
| 1 x 16 KiB at 12 MB/s | 5.9, 7.2 | 11 |

Over 100 cutovers, before and after this and the slow start of change batches, with other changes between them: the
slowest write to a moving slot fell from 14.8 to 6.2 ms, the hold's p99 from 8.4 to 3.6 ms, and the slowest operation
on any slot from 20 to 14 ms.

## The tolerance (1 GB, one table in flight, a fourth VM)

| Pace | Seconds | p99.9 before, during |
| --- | --- | --- |
| Tolerance 1.5 | 8.2, 13.8, 14.7 | 3.3, 14 and 4.3; 16, 16 and 19 |
| Fixed 250 MB/s | 7.6, 9.0 | 6.6 and 6.5; 12 and 22 |
| Tolerance 2 (kept) | 7.9 | 3.6; 16 |
| No traffic, three tables in flight | 3.5 (mean of three) | |

Slowing down further bought no tail: a table's sync and ingestion delay a few requests whatever the rate. Meanwhile
one node compacted 0.3 to 1 GB in four of five migrations, and the other shard's first node almost nothing. Why was not
established; the excise of the previous copy declines while a compaction runs, which is the first thing to check.

**T2 and T3 are missed**: about 130 MB/s at four times the p99.9, against 332 MB/s at twice. A gigabyte costs 3 to 6
CPU-s, and the traffic leaves less than two cores. Not tried: copying compressed blocks instead of scanning, `splice`
along the chain, and persistent chain connections. The thread priorities and fixed rates above were throwaway patches.

## A hot slot (T6)

One slot with 500,000 keys and 80,000 writes/s moved in under 2 s with a hold of 3 ms, and then fell behind on its new
owner. Tables bypass the record cache, and each write read its key from the disk under the slot's lock. The source now
names its hot slots, and the destination's leader scans them into the cache before it lets the hold begin.

| | Seconds | Slowest operation |
| --- | --- | --- |
| Cold cache | 1.6, 1.8, 3.8 | 332, 305, 1,212 |
| Warmed | 1.7, 1.7, 5.3 | 10, 13, 104 (198 before that migration began) |
| A single key, which needs no warming | 0.02 | 8 |

Only writes mark a slot as hot, so a slot that is only read still starts cold.

## Other shapes, one or two migrations each

| Case | Seconds | p99.9 before, during |
| --- | --- | --- |
| 3 million values of 32 bytes | 3.5, 2.6 | 2.7 and 24; 8.1 and 24 |
| One slot of 717 MB, source saturated by a closed loop (131,000 ops/s, 89,000 meanwhile) | 3.9 | 8.0; 10.6 |

## Second round: cheaper tables and another pacer

The disk takes new files from three direct writers at 609, 741, 1,167 and 1,020 MB/s for blocks of 64, 128, 256 and
1,024 KiB. So the roofline is 390 MB/s a replica, not the 466 assumed above.

**Profile** of 1 GB without traffic, on a busy machine, in CPU seconds. One run each.

| | Scan and encode | Pebble's writer goroutine | Receive and forward | File writes | Go scheduler | Source's compaction |
| --- | --- | --- | --- | --- | --- | --- |
| Columnar blocks | 3.7 | 1.6 | 2.3 | 1.6 | 1.9 | 1.0 |
| Row blocks (kept) | 3.3 | 0 | 2.5 | 1.6 | 0.9 | 1.6 |
| and Pebble blocks of 16 KiB, two tables in flight | 2.9 | 0 | 3.2 | 1.9 | 1.1 | 1.8 |
| and network blocks of 1 MiB, two tables in flight | 3.6 | 0 | 2.6 | 1.1 | 0.7 | 1.4 |

The columnar writer hands every 8 KiB block to a second goroutine over an unbuffered channel; its time includes the
socket writes. Row blocks cost MinLZ, which needs the newer table format, so tables now use Snappy. Uncached lookups were
the same within the noise (26 and 29 µs against 33 and 24).

Sending the source's files unchanged was considered and not built. It would save part of the scan only: the level 0
files and the dirty records still need merging, and a key cursor could not resume on a replica with other files.

**Rate against tail** at 30,000 ops/s, on an idle machine. Each point is one migration that was cancelled after 2.4 s, so
the rate includes about 17% of start and cancel. p99.9 without a migration was 2.9 and 4.9 ms.

| Fixed pace, MB/s | Leader in the page cache: rate, p99.9 | Direct I/O everywhere, growing tables: rate, p99.9 |
| --- | --- | --- |
| 100 or 150 | 84, 4.4 | 119, 6.6 |
| 200 | 158, 6.8 | 158, 5.7 |
| 250 | | 201, 6.7 |
| 300 | 206, 17.0 (all in the page cache: 122, 25.7; all direct: 207, 11.3) | 220, 10.2 |
| 400 | 221, 16.4 | 289, 14.4 |

At 250 MB/s the disk is about 85% busy and 1.6 of the six cores are idle.

**The pacer**, whole migrations of 1 GB directly after its load, so with the source's compaction. One run each unless listed.

| Variant | MB/s | p99.9 before, during |
| --- | --- | --- |
| Tolerance 1.5, blocks that grow with the pace from 64 KiB; 25 s after the load | 96 | 3.6, 8.7 |
| Blocks of 256 KiB, compaction paused, tolerance 1.75 | 175; 207 | 4.6, 17.2; 5.2, 8.8 |
| the same without pausing compaction | 204 | 3.6, 14.3 |
| tolerance 2.25 | 286 | 6.4, 13.5 |
| fixed 250 MB/s | 216 | 4.9, 8.5 |
| not paced | 362 | 3.2, 13.8 |
| Tolerance 3 and a faster start (kept, 44ace03), on another machine | 287; 273; 277 | 8.4, 12.7; 4.5, 19.3; 3.8, 15.7 |
| the same with values that compress 2:1 | 314 | 4.8, 7.5 |
| Redis, alternating with the last but one | 109; 151; 157 | 1.6, 20; 1.6, 20; 1.5, 22 |

Small blocks were a wrong guess. The clients' mean latency seems to follow the number of blocks and not their bytes, so
blocks that shrink with the pace kept the pacer near its floor. The gain of pausing compaction is not shown by these
runs; it is kept because the paused work is mostly discarded by the purge.

No paced variant kept p99.9 within twice its figure in every run, so the default takes the rate, and an operator who
prefers the tail sets an import limit. **T2 is missed by 8% and T3 by a factor of 1.7.** The limit is the one disk that the
three replicas' tables share with all six logs.

On separate machines with 65 MB/s for one connection, 7abe56b moved 47 MB/s against 62 at 77fc1be
([full-size-run.md](full-size-run.md)). The cause was not found, and the higher tolerance was not measured there.
