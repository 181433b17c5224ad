# The final comparison

These are the figures of 65da509. [cutover-stall.md](cutover-stall.md), [migration-transport.md](migration-transport.md)
and [write-path.md](write-path.md) have the later ones.

## Method

Commit 65da509 against `baseline` (9e73e8c) and the peers, with `slotkv bench compare --duration 5s` and otherwise its
defaults. T1 to T3, the disk and the idle nodes ran on one otherwise idle 32-core AMD EPYC virtual machine, and T4 to T6
on a second of the same size. Processes ran as root. Each cell lists every run in order; none was repeated or dropped,
and all passed their checks. For lack of time, Valkey and Kvrocks ran T1 and T2 once, after the others, and some
default peers were left out of T4 to T6.

`dd if=/dev/zero bs=4M count=500 oflag=direct conv=fdatasync` wrote 1,398, 1,397 and 1,526 MB/s. A write of 4 KiB with
`oflag=direct,dsync` took 0.22 ms. T2's target is the lower of twice Redis (335 MB/s) and 80% of a third of the disk (373).

## T1: 100 cutovers

Seeds 780844160, 1956649358, 4109586191; 2352864920 for the single runs. Times in ms. A cutover's stall is its slowest
write to a moving slot.

| | slotkv | Baseline | Redis | Valkey | Kvrocks |
| --- | --- | --- | --- | --- | --- |
| longest write | 79.4, 86.0, 114.2 | 36.1, 71.7, 62.0 | 33.5, 9.8, 12.3 | 113.7 | 91.1 |
| stall, median | 9.2, 9.8, 9.7 | 13.3, 12.7, 11.4 | 5.8, 5.7, 6.1 | 86.0 | 43.3 |
| stall, maximum | 76.8, 86.0, 100.4 | 25.1, 51.2, 45.1 | 33.5, 9.5, 11.8 | 113.7 | 91.1 |
| hold, median | 3.5, 3.3, 3.7 | 4.5, 4.7, 4.0 | 2.0, 2.0, 2.0 | | |
| hold, p99 | 6.6, 7.3, 8.1 | 14.5, 12.7, 22.0 | 3.0, 3.0, 4.0 | | |
| hold, maximum | 7.6, 15.4, 30.7 | 14.7, 19.7, 27.3 | 30.1, 3.0, 4.0 | | |
| p99.9 before | 3.1, 2.8, 3.0 | 64.0, 3.3, 3.3 | 1.3, 1.1, 1.0 | 1.5 | 1.6 |
| p99 during | 9.3, 10.6, 11.5 | 16.4, 18.2, 20.2 | 3.5, 3.2, 3.8 | 74.8 | 16.3 |
| p99.9 during | 36.4, 48.4, 84.5 | 24.6, 46.9, 35.1 | 9.1, 6.1, 7.4 | 99.8 | 51.7 |
| generator's longest delay | 3.1, 6.8, 6.6 | 6.4, 3.1, 5.8 | 2.2, 2.0, 1.7 | 6.6 | 5.8 |
| seconds for all cutovers | 45, 44, 44 | 25, 26, 24 | 26, 27, 27 | 48 | 34 |

## T2 and T3: 1 GB

Seeds 822958247, 1770608420, 1014229899; 452862610 for the single runs.

| | slotkv | Baseline | Redis | Valkey | Kvrocks |
| --- | --- | --- | --- | --- | --- |
| MB/s | 149, 229, 177 | 244, 236, 208 | 158, 167, 185 | 111 | 55 |
| p99.9 before, ms | 8.1, 11.5, 16.9 | 14.0, 10.5, 13.4 | 1.6, 1.6, 1.6 | 1.0 | 1.4 |
| p99.9 during, ms | 14.1, 9.0, 18.4 | 16.8, 15.7, 22.5 | 31.9, 19.6, 23.8 | 1,139 | 48.1 |
| longest write, ms | 22.1, 28.8, 25.2 | 23.3, 19.8, 31.9 | 43.8, 34.1, 36.1 | 1,180 | 105 |
| hold, ms | 3.6, 2.2, 4.1 | 4.2, 6.9, 15.8 | 8.0, 7.0, 9.0 | | |

Read literally, T3 is met: 1.7, 0.8 and 1.1 times the figure before. But the same traffic has 3 ms in T1's runs, so the
reference is inflated, probably by checkpoints and compactions of the gigabyte that was loaded 3 s earlier. Against 3 ms
the ratio is 4.7, and I count it as missed.

## T4 and T5: 5 s, 256 connections

| Benchmark (seeds) | System | 1,000 ops/s | CPU µs | p99 ms |
| --- | --- | --- | --- | --- |
| `set-p1` (2197777157, 1733096029, 3835820378) | slotkv | 89.9, 111.1, 118.7 | 45.0, 40.1, 37.4 | 4.9, 5.1, 4.5 |
| | baseline | 93.8, 107.9, 103.5 | 44.4, 38.4, 40.2 | 4.5, 4.4, 4.2 |
| | redis-durable | 27.8, 23.4, 28.9 | 41.8, 49.8, 40.2 | 18.2, 19.5, 16.1 |
| | valkey-durable | 47.0, 43.0, 42.1 | 94.4, 101.9, 103.7 | 9.2, 10.0, 9.9 |
| `set-p16` (2766597890, 421253469, 1179735622) | slotkv | 441, 484, 490 | 12.5, 11.3, 11.1 | 23.3, 20.1, 22.3 |
| | baseline | 267, 305, 309 | 16.2, 14.3, 13.9 | 26.4, 24.3, 22.3 |
| | redis-durable | 151, 143, 154 | 12.5, 13.1, 12.5 | 35.3, 36.6, 34.6 |
| `purchase-p1` (3991685129, 3891367416, 3118123766) | slotkv | 94.4, 114.8, 105.4 | 50.4, 40.9, 44.4 | 4.7, 3.9, 4.6 |
| | baseline | 85.3, 96.8, 85.3 | 52.6, 46.5, 51.9 | 5.2, 4.5, 5.3 |
| | redis-durable | 20.2, 21.0, 21.4 | 62.2, 59.1, 58.2 | 25.3, 25.1, 22.9 |
| | valkey-durable | 31.4, 30.0, 28.4 | 148.9, 153.2, 163.1 | 13.2, 13.1, 14.8 |
| `get-p1` (3000742678, 4276163445, 47710065) | slotkv | 248, 248, 239 | 21.9, 21.9, 22.9 | 2.3, 2.4, 2.4 |
| | baseline | 245, 241, 272 | 21.8, 22.2, 19.5 | 2.3, 2.4, 2.1 |
| | redis | 248, 253, 303 | 14.3, 14.2, 11.7 | 2.3, 2.2, 1.8 |
| `get-p16` (3588641013, 1017765990, 2282452609) | slotkv | 1,966, 1,848, 2,094 | 3.0, 3.2, 2.8 | 5.3, 5.8, 5.1 |
| | baseline | 1,637, 2,036, 1,787 | 3.5, 2.8, 3.2 | 6.4, 5.1, 5.8 |
| | redis | 968, 1,365, 1,220 | 2.4, 1.9, 2.1 | 7.1, 4.5, 5.6 |

Only pipelined SET is above the baseline's range in every run; the purchase's median is above it too. The second repeat
of `get-p16` is 1.35 times Redis, below the target. Six runs of the durable peers had a slowest operation of almost 1 s,
which I did not explain. I expected Redis to be the best durable peer and left Valkey out of `set-p16`; Valkey then won
the other two benchmarks.

`slotkv bench --workload set --connections 256 --duration 60s` ran on another machine, with a load average of 44 to 70
on its other cores, so the gap to the figures above mixes compaction with interference. One run each:

| Pipeline | 1,000 ops/s | Slowest, median and fastest second | CPU µs | p99.9 and maximum, ms |
| --- | --- | --- | --- | --- |
| 1 | 70.4 | 45, 71, 100 | 49.8 | 18, 46 |
| 16 | 309 | 190, 313, 466 | 16.5 | 50, 91 |

## T6: three moves at 80,000 writes/s

| | 500,000 keys | One key |
| --- | --- | --- |
| mean writes/s during the moves | 80,021, 80,018, 80,012 | 80,040, 80,034, 80,036 |
| p99 before, ms | 2.3, 2.4, 2.5 | 4.6, 3.8, 3.2 |
| p99 during, ms | 79.4, 82.9, 39.7 | 5.2, 4.5, 4.4 |
| slowest operation, ms | 99.8, 101.9, 60.2 | 15.6, 13.6, 13.8 |
| longest hold, ms | 5.1, 3.6, 3.7 | 3.5, 3.5, 3.7 |
| seconds for a move | 2.5, 1.9, 2.0 | 0.02, 0.02, 0.02 |

## T12: nine empty nodes for 10 s

CPU is from `/proc/PID/task/*/schedstat`. I took the one larger node of each shard for its leader.

| | % of a core | Resident, MB | Anonymous, MB |
| --- | --- | --- | --- |
| leaders | 0.56, 0.59, 0.65 | 47.5, 49.1, 47.7 | 18.7, 20.3, 18.9 |
| followers | 0.41, 0.43, 0.43, 0.40, 0.42, 0.45 | 36.9 to 37.4 | 8.1 to 8.6 |

## The missed targets

| Target | Limit | Attempts |
| --- | --- | --- |
| T1 | The longest writes are 4 to 10 times the longest hold, so the hold is not their cause. These runs were not profiled. The tuning moved about 1 MB a cutover and reached 14 ms; this benchmark moves 16 MB, and there the changes halved the hold and p99 but not the maximum. Even the median hold is over half of the 6 ms. | chunk sizes and slow start in [migration-transport.md](migration-transport.md); [small-migrations.md](small-migrations.md); [go-scheduler.md](go-scheduler.md); paced checkpoints in [write-path.md](write-path.md) |
| T2 | CPU, not the disk: the traffic takes about four of the six cores, and a gigabyte costs 3 to 6 CPU-s, mostly in the kernel's copies. Without traffic it reaches about 295 MB/s. The paced code is 25% slower than the baseline, and their p99.9 ranges overlap. | inline chunks against tables, tables in flight, the sender, direct I/O, in [migration-transport.md](migration-transport.md) |
| T3 | A table's sync and ingestion delay commits on the shared disk at any rate. | fixed rates, thread and I/O priorities, pacing by latency, in the same file |
| T4, SET | 256 connections divided by two commit cycles; half of a cycle is the disk's write and flush. Three times Valkey needs 129,000 a second. | [raft-driver.md](raft-driver.md), [request-path.md](request-path.md), [connection-loop.md](connection-loop.md), [go-scheduler.md](go-scheduler.md) |
| T4, sustained | Not established on an idle machine. Beyond the cache, each write first reads from Pebble. | [write-path.md](write-path.md), [write-back-cache.md](write-back-cache.md) |
| T7, slowest kill | The client's interval of 50 ms adds to the election under a saturating load; not profiled. | [raft-driver.md](raft-driver.md), [promise-check.md](promise-check.md) |
| T8 | Probably the wakeup of 19,900 goroutines on the cores that serve data. | [routing-storm.md](routing-storm.md) |
| T9 | The set takes 4.4 GB on disk, or 22 s at the 200 MB/s of those machines, and ZRANK waits for a quorum round. The rest of the move's time was not profiled. | [sorted-set-index.md](sorted-set-index.md) |
| T12, leaders | Heartbeat wakeups, and about 29 MB of mapped files, mostly the executable. | [map-distribution.md](map-distribution.md), [raft-driver.md](raft-driver.md) |

## Added runs at 398ed10

The first comparison left out durable Valkey at pipeline 16 and so showed 3.2x, a pass. It was the better peer. On the
idle machine, three alternating runs of 5 s gave slotkv 396k/s (326-410) and Valkey 166k/s (147-181): 2.4x, a miss.
slotkv was itself slower in this series than in the first (484k/s), with no change to its write path in between.

One run of 45 s each gave 119k SET/s at 37 µs and 452k/s at 11.7 µs at pipeline 16, so the 70k and 309k of the 60 s runs
came from the busy machine. Offered 970,000 SET/s for 8 s, the shard kept its leader, and 363,420 operations timed out in the
client's queue.
