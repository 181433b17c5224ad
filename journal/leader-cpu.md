# The leader's CPU time, beside the prototype's

A routed operation costs the leader 32 µs too much for twice the capacity of Redis. About 9 of them are in the request path, and the rest in commands and compaction.

## Problem

A shard served 34,000 ops/s directly and about 50,000 through a router, against Redis's 84,000. [event-loop.md](event-loop.md) had only argued that the request path cannot close that gap.

## Where the time goes

`perf` with the kernel, shape `mixed`, 1,024 connections through a router, on a loaded machine, after the changes below. The followers answer the reads, so the leader runs half of the operations.
The prototype's column is from the study's pooled run of shape `hash`, in which the leader also reads. Its socket cost is the multiplexed one.

| µs an operation | Leader | Prototype | Busier follower |
| --- | --- | --- | --- |
| Commands, with Lua and misses | 21.5 | 16.4, with the locks | 17 for its reads, with their handling |
| Compaction and checkpoints | 12.2 | 1.1 | 6.5 |
| Proposal 1.4, log 1.2, Raft's input 0.9, apply 1.9 | 5.4 | 1.5, without an apply | 3.7 |
| Joining the batch 2.0, deduplication 0.6 | 2.6 | | |
| Queue, parser, locks, statistics and replies | 6.5 | 4.4 | |
| Client sockets | 1 | 2.5 | |
| Go's scheduler, the collector and the rest | 4.3 | 2.0 | 3.8 |
| Sum | 53.5 | 28 | 31 |

Twice Redis's capacity on 3.6 cores needs 21 µs, and the roofline is 15. The first two rows alone are 34. A request path without any cost would reach 106,000 ops/s, or 1.3 times Redis.
The tag locks are 0.4 µs and the overlay 0.6, so a resident object for each tag was still not built.

## Experiments at saturation

One build with a switch for each change ran on a quiet machine, for 3 s after each restart. Each cell lists all runs: thousand ops/s, and then the leader's µs.
Compactions come and go, so equal runs differ by 10%.

| Variant | Through a router | p99, ms | 512 direct connections |
| --- | --- | --- | --- |
| None | 58, 55, 54; 58, 58, 61 | 48-50 | 42, 34, 36; 87, 110, 100 |
| **(a)** A command context only during the turn | 56, 63; 57, 51 | 42-50 | 33, 36; 109, 102 |
| **(b)** One goroutine waits for the device, and the others park | 56, 60; 61, 55 | 42-48 | 33, 38; 111, 97 |
| (c) Workers wake Raft's readers | 48, 50; 69, 66 | 81-99 | 37, 35; 95, 102 |
| (d) A full batch is proposed outside the locks | 49; 67 | 49 | 33; 112 |
| (e) Five Go processors on four cores | 53; 65 | 46 | 36; 104 |
| a to d | 54, 61; 63, 53 | 59-72 | 33, 36; 108, 101 |
| a to e | 56, 62; 62, 56 | 45-49 | 39, 39; 97, 99 |

- **(a)** is kept. Hundreds of requests wait for a commit, and each held a context that was cold at its next use. The gain of about 5 µs through a router is at the edge of the noise.
- **(b)** is kept for slow disks, although it gains nothing on this one. On a contended disk, a trace of 1 s without it had 2.5 s in `pread` and 24 s of runnable goroutines, while the leader used 1.1 cores. Its gain there was not measured.
- **(c)** Go polls the network only when a processor is idle, or after 10 ms, so I expected earlier acknowledgements to raise the throughput. They lowered the median from 16 to 10 ms, and cost 8 µs and twice the p99.
  The commit "Wake Raft's readers from workers and propose outside locks, for comparison" has (c) and (d).
- Through a router the leader used 3.2 to 3.5 cores in every variant. I had blamed the deduplication table's mutex and blocked processors, but (b), (d) and (e) changed little. The cause is open.

## The pacing delay

At 6,250 ops/s directly, one run each:

| Delay | p50, ms | Leader, µs | Followers, µs |
| --- | --- | --- | --- |
| none | 1.6 | 272 | 46, 86 |
| **1 ms** | 1.9 | 236 | 35, 33 |
| 3 ms, two runs | 3.2, 3.0 | 162, 219 | 44, 44; 35, 24 |

The delay trades the median for CPU time, and no value meets both 190 µs and the median of 0.4.0. It is 1 ms, because a release should not be slower than the last.
With it, commands are 45% of the leader's profile, commits 17%, Go's scheduler 10% and client sockets 10%.

## One pipeline through a router

A slot has one batch in flight. A batch ended at the first write after 4 KiB of read results, which is every few commands, and waited for its misses one at a time.

| Variant | ops/s, one run each |
| --- | --- |
| Before | 6,400 |
| 32 KiB of read results may be stored | 6,900 |
| And the batch is preloaded | 7,500 |
| 192 KiB of read results, replies of 512 KiB and requests of 60 KiB, on a loaded machine | 10,400, with 56 commands a batch |

The larger sizes apply only while processors are spare, because the stored results enlarge the log.

## Idle memory

Linux maps nearly the whole binary, whose text had grown from 41 to 57 MB with go-redis. The status page's template made the linker keep every exported method of every library.
The page is now written by plain functions, and the text has 42 MB. For three snapshots, its markup equaled the template's apart from white space.
An idle node then has 44 to 51 MiB against 42 to 49 with 0.4.0, if both files were copied alike. A freshly linked file is mapped whole, which adds 8 MiB.
Dropping the mapped pages with `madvise` was rejected: it would only change the accounting.

## Results

Three runs each on a quiet machine, alternating with 0.4.0 and Redis. The runs of 0.5.0 at 6,250 ops/s lasted 1 s and followed a saturation, so they include a backlog of compactions.

| | 0.5.0 | 0.4.0 | Redis |
| --- | --- | --- | --- |
| At 6,250 ops/s: µs of all replicas; p50 in ms | 339, 254, 389; 1.6, 2.1, 1.9 | 341, 333, 315; 2.1, 2.1, 2.0 | |
| 512 direct connections, thousand ops/s | lost | 40, 40, 36 | 95, 85, 84 |
| Goodput of 48,000 offered directly | 31, 32, 25 | | |
| Goodput of 84,000 offered through a router | 59, 56, 47 | | |

So the shorter pacing delay gives up most of the CPU time that the longer one had saved.

The saturated figures of that run were lost: a routed load failed, and its traceback displaced them. Routed loads had gained 2% trades by default, which time out under `--zipf 1` with 1,024 connections.
Without trades that load passed three times. The documented figures are therefore those of the variant "None" above, and the direct pipeline's is older.
On a loaded machine whose disk was the limit, the final code took 77 to 82 µs directly, and 39 to 51 through a router. One routed pipeline completed 9,400 to 11,800 ops/s there.
