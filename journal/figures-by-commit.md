# Figures by commit

`docs/performance.md` and `docs/scale.md` had grown into lab notebooks, with 33 commit hashes and 98 labels of targets
that a user could not resolve. They became one page that gives each figure once. This file keeps both pages as they
stood at the release, 94888bb: the targets (T1 to T12), the commit of each figure, the comparisons with earlier commits
and with the rooflines, and the runs that were never explained. [full-size-players.md](full-size-players.md) has the
later figures with players of 300 KB.

## Before 0.5.0: 29024da9

`docs/performance.md` keeps only the main figures. These are the comparisons with 0.4.0, the figures of earlier versions, and the full tables
that it had at that commit.

### Data larger than memory

This is the setting that slotkv is built for: 9,764 players of 300 KB, or 2.9 GB, with
uniform access, half writes and mixed shapes. Each node has 4 of one machine's 32 AMD EPYC cores and `--memory 512MiB`. The nodes share a disk, and
65% of their tables are kept out of the page cache. Redis has all data in memory, and ran once. A run lasts 4 s and follows a restart.

```sh
python3 test/fullsize/measure.py --slotkv ./slotkv --dir /mnt/disk/data --seconds 4 mean routed-mean single pooled routed-crowd
```

| Closed loop | Thousand ops/s | p99, ms | Leader's CPU µs an operation | 0.4.0, thousand ops/s | Redis (`--redis`), thousand ops/s |
| --- | --- | --- | --- | --- | --- |
| 512 connections | 34-35 | 26-30 | 105-109 | 33-42 | 84 |
| 2,048 through a router | 48-58 | 130-200 | 53-65 | | 79 with 64 pipelines of 16 |
| The same with `--zipf 1` | 53-67 | 156-220 | 45-58 | | |
| One connection with a pipeline of 512 | 22-25 | 37-47 | 90-97 | 8-9 | 49 |

Under that load the router takes 50 to 60 µs an operation, and each follower 31 to 43. Through a router, one connection has one batch
in flight on each slot, and completed 5,500 ops/s on these four (one run).

| At 6,250 ops/s a shard | Leader's CPU µs | All three replicas' | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Directly | 142-160 | 181-271 | 3.3-3.6 | 7-8 |
| Through a router, which takes 131-140 µs | 126-145 | 177-250 | 3.7-4.1 | 8-10 |
| 0.4.0 | 215-288 | 276-465 | 2.1-2.2 | 5-7 |
| Six nodes on four Xeon cores, with 200 cached players | | 88-90 (0.4.0: 136-144) | 3.3-3.5 | 9-11 |

The followers' time depends on whether a compaction runs.

#### Overload

These figures predate 0.5.0, with a machine of 4 cores for each node and round trips of 2 ms or more. `--overload-rate` offers more than the shard can serve to a tenth of its slots. Other clients use the other slots.
A request that has been queued for 400 ms is refused unexecuted. No run had an election or exceeded `--memory` (runs in [scheduler.md](scheduler.md)).

| Connections | Offered ops/s | Served, thousand ops/s | Slowest answer or refusal, ms | Other slots' p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| 256 | 40,000 | 21-22 | 68-136 | 26-36 | 0 |
| 2,000 | 40,000 | 21-25 | 594-655 | 56-71 | 0-0.25 |
| 10,000 | 40,000 | 18-21 | 856-1,090 | 84-209 | 1.0-1.25 |
| 17,000 | 150,000 | 16-19 | 2,441-4,014 | 442-766 | 1.75-2.75 |

These machines' network drops packets under the last two loads. On loopback, the slowest answer takes 465 ms with 10,000 connections and 557 ms with 17,000.
In one run with 8,000 connections in which the overloaded slot also migrated, the other slots' p99 was 238 ms.

#### Migration

Here a shard has 20 such slots (14.6 GB) and `--memory 2GiB`. Under 6,250 ops/s through go-redis, four slots move to an idle shard and back, five
times.

| Event | Result | Runs |
| --- | --- | --- |
| The load on that shard rises sixfold, to 37,500 ops/s, with three idle shards and the automatic mode | A plan starts after 2.5 to 6 s, and the p99 is under 100 ms again after 17 to 26 s. Nothing fails, and the longest write takes 0.7 to 1.6 s. | `--surge 6`, [overload-relief.md](overload-relief.md) |
| A follower of that shard is rebuilt while slots move | 10.7 GB take 103 s (one run). | [pacing.md](pacing.md) |
| A sorted set of 30 million members (2 GB) is loaded and then moved | In scattered order it loads in 379 s and moves in 112 s; in ascending order, 281 s and 22 s (one run each). | `--big-key-members`, [sorted-set-runs.md](sorted-set-runs.md) |

### Small cached keys on one machine

| Event | Result |
| --- | --- |
| A slot moves under 80,000 writes/s | The longest write takes 14 to 17 ms. On a machine of half the speed it takes 0.1 to 1.9 s. |
| 15,000 clients refresh their routes | Other clients' p99.9 is 20 to 37 ms. |
| A node is idle and empty | Its resident size is 65 MiB, of which 51 are pages of the binary. |
| 240 shards share one machine of 32 cores | Idle, they use 1.5 cores. Under 15,000 ops/s and twelve concurrent migrations, the longest write takes 449 to 770 ms (runs in [many-nodes.md](many-nodes.md)). |

### The controllers

Three controllers of one processor each serve 1,000 shards of stub nodes with TLS, on one machine of 32 cores. The ranges are those of three runs of
`go test ./test/scale -run '^$' -bench ControlPlane/1000 -benchtime 1x -controller-cores 1`, which needs 16 GB of memory.

| Figure | Measured |
| --- | --- |
| Cores of the busiest controller: idle; in the 10 s after the loss of its predecessor's zone during a plan | 0.17-0.19; 0.40-0.46 |
| Time until the maps name only new leaders, with one election of the controllers and no healthy node marked down | 2.1-2.9 s |
| CPU time of a plan of 600 moves; of forming the cluster | 7-9 s; 18-20 s |

Draining a zone of 12 shards of 50 MB, with its controller, took 6 s. The longest of 3,200 writes a second through a router took 43 to 59 ms, against 18 to 21 ms before,
and none failed. That is three runs on 16 cores and one disk: `go test ./test/control -run '^$' -bench ZoneRetirement -benchtime 1x`.

### Measured with earlier versions

These need many machines or all peers, and apply to the version named. [figures-of-0.2.0.md](figures-of-0.2.0.md) has their conditions.

| Version | Figure | slotkv | Peer |
| --- | --- | --- | --- |
| before 0.5.0 | Capacity at a p99 of 50 ms with full-size players of shape `hash`, on separate machines ([scheduler.md](scheduler.md)) | 15,000 ops/s | Redis over 25,000 |
| 0.2.0 | Migration of 2.9 GB of players at 6,250 ops/s | 249 MB/s (114-267) | Redis 79 (67-90) |
| 0.2.0 | Longest write during and after it | 49 ms (42-115) | Redis 299 (223-383) |
| 0.2.0 | Full-size players of shape `hash`, closed loop (one run) | 13,800 ops/s | Kvrocks 6,800 |
| 0.2.0 | Stock clients write again after a leader is killed or cut off | 0.4 to 1.2 s | |
| 0.1.0 | Cached SET on six cores | 128,000 a second | Valkey with `appendfsync always` and `WAITAOF`: 51,000 |
| 0.1.0 | 240 shards on 135 machines, with 40 million players scaled down 400-fold, through a rebalance and injected faults | 1.5 million ops/s; 422 of 578 million operations failed, all during faults | |

## After the redesign: 358dab3

**Full size.** The three runs beside Redis in [the manual](figures-of-0.2.0.md#data-larger-than-memory) used
`slotkv bench --workload full-size --reuse --cutovers 2 --skip-read-back`, on data that earlier builds had loaded and moved. No operation failed,
no answer was wrong, and all 9,838 records were read back at the end. Shard 1's leader lost up to 28, 26 and 6% of its CPU time to its host
in intervals of 10 s. In the first two runs p50 was 17 to 31 ms while it owned the players, and 6 to 7 ms otherwise. Redis's primary had the same
machine, which lost up to 24% between slotkv's runs. The move at 83 MB/s was not traced. The manual's earlier row, one run of 3783368, had 242 MB/s
and longest writes of 35, 85 and 98 ms.

**Small cached keys.** An idle machine of 32 cores, alternating, with the load generator of 358dab3 for both and `--duration 4s`. No peer ran.

| | 94888bb | 358dab3 |
| --- | --- | --- |
| Longest write in 100 cutovers, ms | 17.2, 11.1, 10.8 | 15.4, 19.8, 16.2 |
| Hold p99, ms | 4.6, 3.7, 3.4 | 2.7, 3.3, 3.4 |
| Seconds for that benchmark | 54, 54, 53 | 76, 76, 76 |
| Migration of 1 GB, MB/s | 284, 349, 305 | 174, 174, 208 |
| p99.9 before it, ms | 4.0, 8.9, 4.9 | 4.6, 5.4, 4.2 |
| p99.9 during it, ms | 11.7, 11.1, 9.0 | 26, 24, 25 |
| SET, k/s | 136, 138, 130 | 130, 120, 136 |
| SET at pipeline 16, k/s | 530, 566, 524 | 558, 429, 445 |
| Purchase, k/s | 104, 104, 99 | 97, cut off, 97 |
| GET, k/s | 268, 290, 256 | cut off |
| GET at pipeline 16, k/s | 1,934, 1,875, 1,727 | cut off |

**On one machine the migration lost 43% of its rate, and its p99.9 doubled.** That was not profiled. I had limited each series to 126 s and
did not expect the cutovers to take 22 s longer, so the last benchmarks of 358dab3 were cut off. The manual's GET rows are therefore
[those of 78be91c](removed-optimizations.md#comparison).

The manual's other current figures have their commits in [warm-leaders.md](warm-leaders.md), [stored-layout.md](stored-layout.md),
[commit-schedule.md](commit-schedule.md), [hot-event-plans.md](hot-event-plans.md) and [bulk-transfer.md](bulk-transfer.md). The rest of this file is of 94888bb.

## Performance

slotkv meets its targets for linearizable reads, hot slots, load balancing and scale. Its cutover stall is about that of
a Redis that is not durable, it migrates 1.8 times as fast, and it takes 2.5 times the durable writes of Valkey. The
targets for those are higher, and are missed. [command-timing.md](../docs/design/command-timing.md) has the cost of each command, and
[Scale](#scale) the figures on separate machines.

### Targets

Figures are medians with ranges in parentheses. T1 to T5 have three runs each and T6 two, none with a wrong answer or a
failed operation. [Other conditions](#conditions-of-t7-to-t12) apply to T7 to T12.

| | Figure | Target | Measured | Result | Commit |
| --- | --- | --- | --- | --- | --- |
| T1 | Longest write in 100 cutovers at 30,000 ops/s, half writes | half the best peer's, 6.3 ms; hold p99 5 ms; never 500 ms | 14 ms (14-16); hold p99 3.7 ms (3.4-5.3) | longest write **missed**; the others met | 393a3b1 |
| T2 | Migration rate of 1 GB under that load | twice the best peer's, 302 MB/s | 277 MB/s (273-287) | **missed** | 44ace03 |
| T3 | p99.9 of all slots during T2 | twice that without a migration | 16 ms (13-19), against 4.5 ms (3.8-8.4) | **missed** | 44ace03 |
| T4 | Durable writes per shard: SET, SET at pipeline 16, Lua purchase | 3x the best durable peer, sustained, with less CPU | 128k/s, 512k/s, 109k/s: 2.5x, 2.6x, 3.9x. For 120 s: 2.7x, 2.4x, 2.9x | **missed**, except the CPU | fb2e8e6 |
| T5 | Linearizable cached GET, pipeline 1 and 16 | 0.8x and 1.5x the best peer | 254k/s, 1,693k/s: 1.05x, 1.7x | met | 44ace03 |
| T6 | Writes to one migrating slot: 500,000 keys, one key | 80,000/s held | 80,000/s in all runs; p99 6.7 and 6.8 ms, 2.7 and 3.3 ms | met | 44ace03 |
| T7 | Writes resume under load after the leader is killed; goes silent | 250 ms; 1 s | 206 ms, maximum 258; 663 ms, maximum 668. At peak load, see [below](#failures-and-overload) | met, except the slowest kills | about 36939a8 |
| T8 | Data p99.9 while 20,000 clients refresh routing from the shard; slowest refresh | 20 ms; 1 s | 22 ms (20-27); 299 ms (270-307) | **missed**; met | 0555e87 |
| T9 | 2 GB sorted set: move; ZRANK; other slots' p99.9; memory | 20 s; 1 ms; 10 ms; the budget | 45 s; p50 0.94 ms, and 1.8 during the move; 42 ms; 463 MB of 512 | **missed**, except the memory | 96724e7 |
| T10 | 300 slots turn hot: busiest shard's load over the mean | 1.2 within 60 s | 8.1 and 10.2 s on 24 shards | met | 6048b0c |
| T11 | 240 shards, 40 million players, 20,000 clients | 1.5 million ops/s through a rebalance and failures; 90% of a 12-shard cluster's rate per shard | 1.5 million ops/s for 385 s, in pipelines of 4; 104% | met, with records scaled down | 5871fc3 |
| T12 | Idle node | 40 MB, 0.5% of a core | followers 46 MB, 0.21%; leaders 48 MB, 0.39% | memory **missed**; CPU met | 44ace03 |
| T12 | Data of 10x the memory budget | resident size within the budget | 2.9 GB in at most 191 MiB of 256 | met | 7abe56b |

The journal has the runs, the attempts and the limit behind each miss: [T1](cutover-stall.md),
[T2 and T3](migration-transport.md), [T4](write-path.md).

![Client latency and throughput through a rebalance, faults and a hot event on 240 shards](../docs/images/full-size-run.svg)

### One machine

An otherwise idle 32-core virtual machine: AMD EPYC, 125 GiB, Linux 6.18, loopback, and ext4 on one virtio disk that
writes new files at 1.2 GB/s and syncs 4 KiB in 0.22 ms. All servers share six cores, and the load generator has eight
others. Systems alternate on fresh clusters, with a new random seed for each repeat; the same binary varies by 10 to
15%. slotkv has its default settings. Its nodes ran as root and so had CAP_SYS_NICE, which
[saves about 15% of their CPU](../docs/operations.md).
[benchmarking.md](../docs/benchmarking.md#comparing-with-valkey-redis-and-kvrocks) has the loads and the peers' tuning.

```sh
slotkv bench compare --duration 5s --baseline OLD_BINARY --peer-dir /tmp/peers --data-dir /mnt/disk
```

| System | Guarantee |
| --- | --- |
| slotkv; the `baseline` tag (9e73e8c), its first complete version | writes are on disk on a majority; reads are linearizable |
| Redis 8.8, Valkey 9.1, Kvrocks 2.14 | no fsync, asynchronous replication: a failover loses acknowledged writes, and reads may be stale |
| durable Redis, durable Valkey | `appendfsync always` and `WAITAOF 1 1`: writes are on disk on 2 of 3 nodes; reads are not linearizable |

The last three columns divide slotkv's median by the other figure. The peer alternated with slotkv in every row, and the
baseline only for T2 and T3; its other figures come from an earlier series on the same kind of machine.

| Figure | slotkv | Baseline | Best peer | / baseline | / peer | / roofline |
| --- | --- | --- | --- | --- | --- | --- |
| T1 longest write, ms | 14.3 (13.8-15.6) | 62 (36-72) | Redis 12.6 (11.4-259) | 0.23 | 1.1 | 4.8 (3 ms) |
| T1 stall of the median cutover, ms | 5.2 (4.8-5.7) | 13 (11-13) | Redis 5.5 (5.2-5.9) | 0.40 | 0.95 | 1.7 (3 ms) |
| T1 hold p99, ms | 3.7 (3.4-5.3) | 14 (13-22) | Redis 4.0 (3.0-4.0) | 0.26 | 0.93 | 1.2 (3 ms) |
| T2 MB/s | 277 (273-287) | 178 (158-186) | Redis 151 (109-157) | 1.6 | 1.8 | 0.71 (390) |
| T3 p99.9 during, ms | 16 (13-19) | 24 (22-85) | Redis 20 (20-22) | 0.65 | 0.79 | |
| T4 SET, k/s | 128 (113-137) | 103 (94-108) | durable Valkey 51 (49-51) | 1.2 | 2.5 | 1.4 (92) |
| T4 SET at pipeline 16, k/s | 512 (471-579) | 305 (267-309) | durable Valkey 194 (186-201) | 1.7 | 2.6 | 0.94 (545) |
| T4 purchase, k/s | 109 (109-112) | 85 (85-97) | durable Valkey 28 (26-30) | 1.3 | 3.9 | |
| T5 GET, k/s | 254 (244-255) | 245 (241-272) | Redis 241 (229-250) | 1.04 | 1.05 | 1.3 (201) |
| T5 GET at pipeline 16, k/s | 1,693 (1,682-1,793) | 1,787 (1,637-2,036) | Redis 996 (984-1,099) | 0.95 | 1.7 | 1.2 (1,383) |

- **Rooflines.** 3 ms is the estimate for three commits and two hops. 390 MB/s is the disk divided among three replicas.
  The rates are those of a prototype that replicates an in-memory map with Raft on six cores. It ran on other, shared
  cores with another client, so a ratio above 1 shows only that the two are close.
- **T1's floor.** The same traffic without any migration has a slowest operation of 9 ms in 15 s, during a garbage collection.
- **T2 and T3** trade against each other, and [`slotkv import-limit`](../docs/design/migration.md) lowers the rate. The values do not
  compress. With values that compress 2:1, one run moved 314 MB/s at a p99.9 of 7.5 ms, against 4.8 before.
- **Other peers**, one run each at 65da509: the longest write took 114 ms on Valkey and 91 ms on Kvrocks, and they
  migrated at 111 and 55 MB/s. They were not run for T5.
- **CPU** of all three replicas per operation, slotkv against the peer: SET 35 and 87 µs, pipelined SET 11 and 27,
  purchase 43 and 164, GET 23 and 15, pipelined GET 3.4 and 2.2.
- T5 ran for 3 s. GET at pipeline 16 is near the load generator's own limit.

### Other workloads

One shard, `--connections 256`, at fb2e8e6, without a peer: three runs of 3 s, or one of 120 s through compaction.
3 million keys are three times the record cache; their tables were in the page cache.

| Flags of `slotkv bench` | k/s | p99, ms |
| --- | --- | --- |
| `--workload set --duration 120s` | 136; slowest half second 85 | 3.8 |
| the same, `--pipeline 16` | 467; 296 | 20 |
| `--workload purchase --duration 120s` | 81; 55 | 6.4 |
| `--workload players` | 122 (122-124) | 4.6 |
| `--mix watch-purchase=1` (WATCH, MULTI, EXEC) | 64 (60-67) | 6.6 |
| `--mix add-score=1` (ZINCRBY) | 118 (113-123) | 3.7 |
| `--workload get --keys 3000000`, `--zipf 0.3`; `--zipf 1.1` | 117 (116-126); 227 (217-227) | 5.2; 2.6 |
| `--workload mixed --keys 3000000 --zipf 0.3` | 85 (84-89) | 6.2 |
| `--workload set --pipeline 16 --keys 3000000`; a busy machine, tmpfs | 77 (75-91) | 120 |

TLS on every port lowers the players workload by 7%, and GET and pipelined SET by 17% (three runs at 8e6aa7a). A
rolling restart under load has a longest write of 22 ms (20-22; c3f451f). A backup copies 136 MB/s (tmpfs; 2eec5d7).

### Failures and overload

One shard with 300,000 SET/s at pipeline 16; three runs of 6 s at fb2e8e6.

| Case | Slowest operation, ms | Result |
| --- | --- | --- |
| no fault | 20 (16-212) | the 212 ms are unexplained |
| leader killed | 369 (328-420) | 3,000 to 4,300 writes in flight have an unknown outcome |
| leader killed, closed loop at 550,000/s | 234 (228-260) | 100 ms pass before Linux closes the sockets of an 800 MB process |
| follower rebuilt from an empty disk, 150 MB | 27 (25-55) | no failure, no election |
| follower stopped for 400 of every 500 ms | 27 (27-29) | no failure, no election |
| 1,100,000 SET/s offered for 4 s | 4,014 (3,867-4,489) | the excess queues in the client; no failure, no election |
| closed loop on 4,096 connections; a busy machine | 260 (216-317) | 410,000/s |

### Conditions of T7 to T12

| | Conditions | Commands and runs |
| --- | --- | --- |
| T7 | A busy machine. The figure for a kill is with a client that retries every 50 ms. The failover benchmark's own client retries 1 ms after an error: 90 ms, maximum 125, of five failovers. go-redis takes 595 ms, maximum 1,064, after a kill, and over 3 s after silence. | [raft-driver.md](raft-driver.md) |
| T8 | An idle machine, 19,900 connections, and two shards with 240 ranges; three runs. With 2,000 ranges on a busy machine: 22 ms (21-57), and refreshes take up to 1.5 s. | [routing-storm.md](routing-storm.md) |
| T9 | 30 million members. A busy machine, with servers and client on six cores and data on tmpfs. An earlier run took 76 s, with ZRANK at 1.6 ms. The load takes 309 s. The p99.9 covers all steps of the scenario, a union of 7 million members included. | [sorted-set-index.md](sorted-set-index.md) |
| T10 | An idle machine, 200,000 players, 40,000 ops/s, two runs. About 50 MB moved; with full-size slots the copying would dominate. | [automatic-rebalancing.md](automatic-rebalancing.md) |
| T12 | Idle: six empty nodes for 10 s, on an idle machine with the binary on ext4. On a busy one with the binary on tmpfs, leaders had 38 MB and 0.8%. Large data: see [Scale](#scale). | [map-distribution.md](map-distribution.md), [write-back-cache.md](write-back-cache.md) |

## Scale

This page has the figures from separate machines; [Performance](#performance) has those from one. No run had a wrong
answer, and every run read all its records back. [The journal](full-size-run.md) has the commands.

The machines are AMD EPYC virtual machines with 4 GiB for each core, and only peers use TLS. Their network is tunnelled
and costs their own CPU. A round trip takes 2 ms or more, and plain TCP carries 65 MB/s on one connection and 97 MB/s on three,
which **bounds every transfer rate below**. A disk syncs about 190 MB/s. Speeds differ by up to 2x between machines.

### Full-size run (T11)

One run at commit 5871fc3:

| | |
| --- | --- |
| Servers | 240 shards of three replicas and 48 spares, with `--memory 4GiB`, on 135 machines: 126 with 8 cores and six nodes, three with 4 cores, two nodes and a controller, and six with 4 cores and one node, for the large sorted set |
| Load | `slotkv bench` on 100 machines of 4 cores, each to 3 or 4 shards at first, over about 20,000 connections |
| Data | 40 million players (Zipf 0.3), scaled down about 400-fold, from 300 KB to 0.7 KB each |
| Arrivals | an open loop in bursts of four (`--pipeline 4`), because 28 load machines could not send their share one by one |

![Latency and throughput of the full-size run](../docs/images/full-size-run.svg)

The cluster held **1,500,000 ops/s for 385 s**; the worst second, apart from the first and the last, had 1,454,000.
Of 578 million operations, 422 failed, all during the injected faults. `slotkv verify` passed on 193 million keys.
Before the hot event p50 was 7.9 ms, p99 31 ms and p99.9 53 ms, and an operation cost the three replicas 150 µs of CPU.
The median 8-core machine used 46% of its CPU and 13% of its memory, and the busiest 72% and 16%. The last column covers
the players' operations on all shards.

| Event under that load | Result | Slowest operation |
| --- | --- | --- |
| none, in the first 25 s | | 123 ms |
| 16 shards added, 1,024 slots rebalanced | 240 migrations, 1.5 GB, 8 s; hold p50 5.7 ms, maximum 26 ms | 326 ms |
| A second later, **without an injected fault** | one new shard changed its leader, for an unknown reason, to a machine with 25 to 36% steal time | **1.6 s** |
| F2: two machines lose power for over a minute, one with the controller's leader, and two others are cut off for about 8 s each. All four lead a shard that migrates continuously. | all 84 migrations completed; 346 writes had an unknown outcome | 1.2 s; **9.9 s** in the partitions |
| F1: 80,000 writes/s on one slot, import limit 50,000 | `refuse` rolled back after 1.6 s. `throttle` completed in 44 s; the open-loop writer's excess queued in the client, and 1.2 million of its writes timed out. | 190 ms |
| 300 slots on 6 shards turn hot | imbalance at most 1.2 after 39 s, 1.06 at the end; 173 migrations, hold at most 84 ms | **2.7 s** before the first migration, then 901 ms |
| F3: 20,000 further connections refresh a map of 160 KB at once, four times | all answered within 725 ms; data p99 rose to 130-295 ms for a second | 680 ms |
| F3: meanwhile, a sorted set of 30 million members (4.6 GB stored) moves under 1,000 ops/s of its own | 96 s, with ZRANK p50 5.9 ms and p99 19 ms. The cutover came 2 s after the players' load had ended. | as above |

- **The large set starts cold on its new shard.** For about 2 s after the cutover, its operations queued for up to 1.0 s.
- **A migration into a shard with a replica down is slow**, because it uses inline chunks: 23 MB took 5 s, against a median of 0.9 s.
- **Rate per shard.** In an unpipelined closed loop, 240 shards served 6,710 ops/s each. Twelve shards on six 8-core machines, with
  as many connections for each, served 6,470. The ratio is 104%, from one run of 15 s each.

### One shard pair

Six servers of 4 cores with one node each, and a load machine of 8 cores. The loads are those of
[`slotkv bench compare`](../docs/benchmarking.md#comparing-with-valkey-redis-and-kvrocks), with 200,000 keys, and with 15,000 instead of
30,000 ops/s for T1 to T3. At that rate p50 is 6 to 11 ms without a migration. Two commits alternated on fresh clusters,
three times each; the figures are medians and ranges.

| | Figure | 7abe56b | 77fc1be |
| --- | --- | --- | --- |
| T1 | Longest write in 100 cutovers, ms | 32 (31-33) | 41 (38-44) |
| T1 | Stall of the median cutover, ms | 19 (18-23) | 28 (24-28) |
| T1 | Hold p99, ms | 15 (13-15) | 20 (19-22) |
| T2 | Migration of 1 GB, MB/s | **47 (40-48)** | 62 (53-65) |
| T3 | p99.9 before it, ms | 19 (17-21) | 21 (19-26) |
| T3 | p99.9 during it, ms | 18 (17-42) | 21 (17-54) |
| T4 | SET, k/s | 24 (21-24) | 22 (18-24) |
| T4 | SET at pipeline 16, k/s | 203 (197-219) | 192 (184-201) |
| T5 | GET, k/s | 29 (29-31) | 28 (26-33) |

On this network the later commit stalls less, but **migrates more slowly**, at about the floor of its pacing. Plain TCP
through a relay, with a new connection for each 8 MB as for a table, carries 48 MB/s with one in flight and 63 with three.

| Case, one run each | Result | Commit |
| --- | --- | --- |
| One source sends 700 MB to each of three destinations, on 12 servers, at 15,000 ops/s | 20 s, or 104 MB/s in all; slowest operation 48 ms, and 129 ms in the next 16 s | 7abe56b |
| A sorted set of 30 million members, `--memory 512MB`, 5,000 other ops/s | load 339 s; move 99 s, with ZRANK p50 8.1 ms; other slots' p99.9 48 ms, against 37 before; resident size 372 MB; up to 354 ms on the set after the cutover | 96724e7 |

### Full-size slots, and data larger than memory

The same shard pair with `--memory 256MiB` held four slots of 732 MB, eleven times that budget, in values of 1 KB. Every
server dropped its page cache once a second; the host's cache could not be controlled.

| Figure | Measured | Commit |
| --- | --- | --- |
| Migration of the four slots, at 15,000 ops/s on cached keys; three runs | 49 MB/s (47-55), or 15 s a slot; hold at most 5.0 ms; p99.9 29 ms, against 28 before | 96724e7 |
| The same at 2,000 ops/s on the moving, uncached keys, half writes; one run, in whose first third 10,000 ops/s went to other slots | 56 MB/s; hold 21 ms; p99.9 59 ms, against 63 before | 7abe56b |
| A killed follower is ready again, at 15,000 ops/s; three runs | 0.24 s (0.24-0.25) | 7abe56b |
| Rebuild of a follower from an empty directory, at 15,000 ops/s; three runs | 78 s (57-82), or 40 MB/s; p99.9 31 ms | 7abe56b, peers at 96724e7 |
| Reading every key back | 11,500 keys/s | 96724e7 |
| `slotkv verify` | 18 s | 7abe56b, peers at 96724e7 |
| Peak resident size of any node, in all of these | 191 MiB of 256 | |

### Estimates

These are calculated from the figures above, **not measured**. No shard of 50 GB was tested. A faster network shortens
the transfers until they reach the disk's limit.

| 12 TB on 240 shards of 50 GB | Estimate | Basis |
| --- | --- | --- |
| Machines | 120 with 8 cores and 32 GB | six nodes each, as in the full-size run, with a budget of a tenth of their data |
| CPU at 1.5 million ops/s | 225 of their 960 cores, plus cache misses | 150 µs an operation. The full-size run's players fit in memory; a shard's 6,250 ops/s compare with 11,500 uncached reads/s on 4 cores. |
| Disk per machine | 600 GB | 300 GB of data, doubled for compaction, imports and restores |
| Adding 16 shards: 1,024 slots, 750 GB | 16 to 48 minutes | 47 GB for each new shard at 49 MB/s, or at 16 MB/s if six new replicas share 97 MB/s |
| Spreading 300 hot slots from 6 shards | 4 minutes | 205 slots moved, which is 25 GB from each source at 104 MB/s |
| Rebuilding a replica; a machine | 21 minutes; 52 minutes | 40 MB/s; 97 MB/s |
| `slotkv verify` of one shard | 5 minutes | 170 MB/s |

| 1,000 machines: 6,000 nodes, 2,000 shards, 100 TB | Estimate | Basis |
| --- | --- | --- |
| Throughput | 13 million ops/s | 6,710 a shard, if the rate stays as constant as from 12 to 240 shards |
| Balance | steps of 12% of a shard | 16,384 slots leave 8 for each shard, of 6 GB each |
| Controller's leader | about 1.2 cores when idle; a map change can take over 100 ms to reach the last node | twice the 62% and 95 ms of [3,000 simulated nodes](map-distribution.md) |
| Routing storm | misses T8 | `CLUSTER SLOTS` has at least 2,000 ranges, or 504 KB |
