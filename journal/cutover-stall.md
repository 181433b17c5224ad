# The longest write during cutovers (T1): what a trace showed

## Problem

100 cutovers of 16 MB at 30,000 ops/s gave a longest write of 79 to 114 ms, with a hold of at most 31 ms. Three
guesses had failed ([small-migrations.md](small-migrations.md)). This time the work began with traces.

## Method

Two shards on six cores, the load generator on eight others, 25 to 60 cutovers a run. Three instruments:

- `perf record -e block:block_rq_issue -e block:block_rq_complete`, and the stacks of every discard and of every
  request above 300 KB;
- `perf record -e sched:sched_switch -e sched:sched_waking`, for the time that threads wait for a core;
- a throwaway patch that logged each log sync, apply, ingestion, disk read and collection above 3 ms, joined with the
  benchmark's timeline of 100 ms.

Latencies are in ms. Unless noted they come from an otherwise idle machine, a fresh one for each table, so only rows of
one table compare. On the shared development machine the same binary gave a p99.9 of 22 to 46 ms, and no tuning was possible.

## What the traces showed

In 22 s with 40 cutovers, which need 1.95 GB of writes, the disk wrote 4.7 GB, discarded 2.5 GB and read 0.8 GB.

| Finding | Evidence | Change |
| --- | --- | --- |
| Deleting a file blocks the disk. The file system discards, and the virtual disk has one queue. | 715 discards of up to 33 MB, p90 4.4, maximum 10.6; most of the 697 requests above 3 ms followed one | `internal/base/fsutil` frees 512 KiB every 2 ms |
| The kernel reads ahead up to 8 MB | 780 reads of up to 2.4 MB, maximum 8.2 | Pebble's own read-ahead of 256 KiB, and `FADV_RANDOM` on every open of a table. The first alone did not suffice: an ingestion's read leaves a marker that keeps the kernel's window growing. |
| All three replicas zero-fill the next log segment at the same moment and at full speed | about 0.9 GB of direct writes beside the tables' | the fill is spread over a quarter of a segment's lifetime |
| Deleting staged tables forced a checkpoint, a log rotation and then compactions every 2 s | compaction took as much CPU as the migration itself, 6.6% against 6.8% of the cores | the tables wait 30 s; they are hard links, so that costs little space |
| Purged slots were compacted for another 20 s | 1.1 GB rewritten after a purge of 1 GB | a large purged range is excised |
| A command can be the last to release a Pebble version, and then evicts the replaced tables from the block cache | one disk read of 52 ms | the sampler pins the recent versions |
| Threads wait for a core | p99.9 3.9, maximum 8.5, for half of that time with another core idle | a time slice of 400 µs |
| A collection in a leader marks for 10 to 40 ms on all six cores | 280,000 objects, 55% of them empty indexes that the expiry sweep made, and layers of cleared slots | neither is created or kept; 160,000 objects before the second change |
| A waiting client polled the controller every 2 ms, a quorum read each time | profile | the controller answers at the cutover |

The earlier guesses had each removed one of the first five causes, and the maximum belonged to the others.

## Gains

| Step | p99.9 | Longest | Median stall | Hold p99 |
| --- | --- | --- | --- | --- |
| 77fc1be | 21.4 | 31 | 8.6 | 12.1 |
| The first five changes (3182205), with row blocks | 7.9 | 13 | 7.0 | 4.1 |
| and blocks of 64 KiB (kept for small snapshots) | 6.3 | 14 | 6.6 | 4.4 |
| and instead GOMAXPROCS=3 | 7.1 | 11 | 7.7 | 5.4 |
| and instead no collection | 7.4 | 13 | 6.9 | 5.1 |
| and instead half the pace | 5.6 | 14 | 5.7 | 3.6 |
| and instead the page cache on all replicas | 6.0 | 15 | 6.4 | 4.1 |
| and instead direct I/O on all replicas | 7.2 | 11 | 7.3 | 4.3 |
| the same on tmpfs | 4.4 | 11 | 4.0 | 2.9 |
| No migration at all, 15 s | 4.5 | 9 | | |

Each row is one run. The five changes were measured together; the evidence for each is its trace.

Direct I/O on the destination's leader was tried as the default, and raised the median stall to 7.6 and 8.3: the
redirected writes read their keys from the disk. It is kept only for snapshots above 128 MB.

**Time slice**, alternating, three runs each. Linux 6.12 lets an unprivileged thread choose it.

| Slice | p99.9 | Longest | SET, k/s | Pipelined SET, k/s |
| --- | --- | --- | --- | --- |
| default | 8.6, 6.1, 4.8 | 23, 12, 11 | 140, 134, 138 | 533, 558, 558 |
| 100 µs | 5.9, 4.3, 5.5 | 12, 9, 13 | 130, 135, 127 | 594, 537, 568 |

100 µs cost about 5% of the unpipelined SETs. 400 µs was chosen because 99% of a thread's runs are about that short
anyway; it was not compared by itself.

## One commit fewer in the hold

After these changes most of the slowest intervals had no slow event: they were the cutover's own chain of five
commits (writes in flight, the drain at the destination, `Handoff`, `Activate`, the redirected write).

| Option | Verdict |
| --- | --- |
| Send the last changes before the source has committed them | Wrong: after a failover the destination would hold writes that never happened. |
| Propose `Handoff` without the drain, and stream the rest from the log afterwards | Wrong: a rebuilt replica that becomes the leader lacks that log, and can no longer abort. |
| Put the last changes, up to 32 KiB, into `Handoff` and the export's record; `Activate` applies them | **Kept.** Any replica can complete the import from replicated state. A larger rest drains as before. |
| Also propose `Handoff` behind the writes in flight, without waiting for them | Not built. The entry would have to be assembled from uncommitted effects. It would save one more commit. |

The Spin model and the simulation cover the new rule, each with a variant that omits it and must fail.

Alternating, 25 cutovers a run:

| | Median stall | Hold p50 | Hold p99 | Longest |
| --- | --- | --- | --- | --- |
| Drain at the destination | 6.3, 5.8, 6.4 | 2.9, 2.9, 3.3 | 5.7, 3.7, 4.3 | 9, 8, 9 |
| Changes inside `Handoff` | 4.7, 5.0, 4.4 | 2.2, 2.2, 1.9 | 2.7, 3.5, 3.4 | 16, 7, 9 |

The longest operation did not improve: in all three runs it fell into a garbage collection.

## The short runs hid a stall

The experiments lasted at most 30 s, and the comparison's 100 cutovers last 48 s. There 44ace03 stalled at 40.6 and
42.5 s in every run, once for each shard. The guess was the staged tables' deletion. The stacks of the large discards
showed the Raft log instead: a shard that writes under 64 MB in 30 s counts as idle, and released its recycled segments
all at once. That call had been left unpaced on purpose, on the belief that an idle shard has no clients.

| 100 cutovers | Longest write | Hold p99 | Redis, longest write |
| --- | --- | --- | --- |
| 44ace03 on an overcommitted host (697 s of vCPU wait) | 195, 106, 79 | 31, 25, 4.6 | 71, 22, 12 |
| 44ace03 | 98, 71, 47 | 4.3, 4.4, 4.1 | 144, 11.3, 11.4 |
| 393a3b1: the segments are released gradually | 14.3, 13.8, 15.6 | 3.7, 3.4, 5.3 | 259, 11.4, 12.6 |

## The limit

**T1's longest write is missed**: 14 ms against 6.3. The slowest intervals now lie between 35 and 41 s, where the first
checkpoint and the deletion of 600 MB of staged tables on each replica run; the rest stay below about 12 ms. Without any
migration a leader's garbage collection already causes 9 ms, because idle mark workers take all six cores. Reaching 6 ms
needs both a slower deletion and a leader with almost nothing to mark, that is per-slot state without pointers. Neither
was built.
