# The figures of 0.2.0

This is `docs/performance.md` as it stood at e6dd6b0, before it was rewritten to hold only current figures. "First release" is 94888bb.

Figures are medians of three runs, with the range in parentheses, unless a section says otherwise. Those marked
**first release** were not measured again after storage, locking and transfers changed. No run of slotkv had a wrong answer.
[Benchmarking](../docs/benchmarking.md) describes the loads and the tuning of the peers, [command timing](../docs/design/command-timing.md)
has the cost of each command, and [the journal](figures-by-commit.md) has the commit of each figure.

slotkv syncs every write on a majority and serves linearizable reads. Redis 8.8, Valkey 9.1 and Kvrocks 2.14 do neither
here. "Durable Valkey" uses `appendfsync always` and `WAITAOF 1 1`, but its reads are not linearizable.

## Data larger than memory

This is the setting that slotkv is built for: [9,764 players of 300 KB](../docs/benchmarking.md#full-size-players), or 2.9 GB,
with uniform access and half writes. Each node of two shards has its own virtual machine with 4 AMD EPYC cores,
`--memory 512MiB` and about 900 MB of page cache. A round trip takes 2 ms, and such machines vary in speed by up to a factor of two.

```sh
slotkv bench --seed HOST:PORT --workload full-size --reuse --cutovers 2                                        # all players
slotkv bench --seed HOST:PORT --workload full-size --reuse --rate 8000 --load-rate 0 --cutovers 40 --moving-slots 0 --cutover-interval 2s  # one slot
```

Both tables have mixed inventories, and Redis keeps all data in memory. First, all players move to the other shard and back at
6,250 ops/s, in alternating runs. Latencies are the longest write / p99.9 in ms, of the worse migration.

| Run | Each migration, MB/s | Before | During | After |
| --- | --- | --- | --- | --- |
| slotkv 1 | 267, 266 | 39 / 47 | 49 / 53 | 40 / 45 |
| slotkv 2 | 171, 114 | 121 / 195 | 115 / 150 | 58 / 73 |
| slotkv 3 | 258, 240 | 79 / 103 | 39 / 59 | 42 / 41 |
| Redis 1 | 67, 88 | 16 / 15 | 383 / 328 | 37 / 36 |
| Redis 2 | 69, 89 | 20 / 31 | 299 / 264 | 97 / 94 |
| Redis 3 | 70, 90 | 12 / 14 | 223 / 191 | 63 / 63 |

"Before" and "after" lasted 10 and 15 s for slotkv, and 3 s each for Redis. The players are 2.5 GB of tables. Plain TCP on the best
[paths](../docs/design/migration.md#snapshot-transport) carried 259 MB/s to each replica in one direction and 341 in the other, and a disk writes 671 MB/s.
In slotkv's second run the source was overloaded before the first migration; why both were slow is unknown.

Second, one slot moves repeatedly. Each row is one run, and latencies are the longest write to any slot / p50 / p99 in ms.

| Server and load | Cutovers | Migration | Before | During | Between and after |
| --- | --- | --- | --- | --- | --- |
| slotkv, 8,000 ops/s | 40 | 112 MB/s | 77 / 9.5 / 32 | 145 / 9.4 / 49 | 69 / 7.2 / 26 |
| slotkv, the same with `--zipf 1` | 36 | 110 MB/s | 37 / 6.8 / 16 | 74 / 6.6 / 23 | 56 / 5.8 / 13 |
| Redis, uniform | 6 | 44 MB/s | 31 / 2.0 / 9.7 | 406 / 4.0 / 49 | 53 / 2.4 / 23 |
| slotkv, uniform again | 24 | 80 MB/s | 40 / 9.0 / 23 | 203 / 13 / 77 | 83 / 10 / 39 |
| slotkv, 3,000 ops/s, disks capped at 3,000 operations a second | 10 | 74 MB/s | 24 / 8.9 / 18 | 153 / 8.7 / 35 | 37 / 6.6 / 23 |

Without a migration, one shard holds about 10,000 ops/s of the mixed shapes with a p99 of 41 ms, and at least 20,000 with 20 ms when all players are
cached. The leader's CPU is the limit, and a slower machine held 8,000 with 57 ms. The players occupy 2.2 to 2.5 GB of disk, and up to 2.9 GB under sustained overload.
[The journal](full-size-capacity.md) has the profiles. The next table has single runs of
`--rate 0 --connections 512`, which vary by 40%; see [their conditions](stored-layout.md#results).

| Inventory shape | ops/s: uniform, Zipf 1.0 | Kvrocks | Load | Kvrocks |
| --- | --- | --- | --- | --- |
| `mixed` | 13,600, 18,500 | 8,300, 10,500 | 52 MB/s | 18 MB/s |
| `hash` | 13,800, 19,300 | 6,800, 9,200 | 52 MB/s | 42 MB/s |
| `strings` | 10,800, 14,300 | 7,800, 9,100 | 87 MB/s | 88 MB/s |
| `collections` | 13,900, 18,400 | 6,200, 8,100 | 57 MB/s | 7 MB/s |

With disks capped at 3,000 operations a second, the `hash` shape holds 3,000 ops/s with a p99 of 19 ms, and saturates at 6,700.
SET at pipeline 16 reaches 103k/s (101-105) with keys of three times the cache, and 216k/s (196-217) with cached keys.
If such uncached keys share one slot, it takes about 65k/s, and 56k/s while it migrates. At 80k/s the excess times out.

| Event, without a peer | Measured | Method |
| --- | --- | --- |
| One of four shards has 12 slots (8.7 GB) and all the traffic | At 6,250 ops/s `rebalance --by load` moves about 5.4 GB in 12 s (10-16, eight runs), where plain TCP to all replicas needs 12 s. The longest write was 79 to 169 ms, and once 508 ms, 10 s after the plan. The automatic mode ends 21 s after the onset (one run). At 11,000 ops/s, the capacity of that shard, the longest write was 0.2 to 0.9 s in four runs. In a fifth the shard was overloaded before the plan: a write took 7.4 s, and 854 operations failed. | [hot-event plans](hot-event-plans.md) |
| A sorted set of 2 GB moves at 1,000 ops/s, beside 5,000 on other slots | ZRANK's p99 is 10 to 11 ms during the move, and 8 to 9 ms in the 3 s after it (two runs). | [capacity](full-size-capacity.md#the-large-sorted-set) |
| All players move with a longer round trip | They move at 252 and 259 MB/s with 4 ms, and at 227 and 216 with 12 ms (one run each, with a slightly different pacer). | [transfer paths](transfer-paths.md#other-settings) |
| All players move with two nodes on each machine | They move at 269 and 297 MB/s away from the machines of another busy shard, and at 112 and 117 towards them (one run). | the same |
| A sorted set of 2 GB moves beside 5,000 ops/s on small keys | It takes 58 s, and 102 s directly after its load, because the pacer holds it at a third of the links' rate or less. The other slots' p99.9 rises from 17 to 21 ms, and from 20 to 30. | [`--big-key-members`](../docs/design/big-keys.md) |
| A slot with keys of three times the cache moves under 80,000 writes/s | The shard completes only 71,000 a second even before the move. The move converges, but writes queue for up to 10 s (one run). | [transfer paths](transfer-paths.md#other-settings) |
| An idle follower is rebuilt from an empty directory | It takes 15 s (one run), at 91% of what plain TCP carries between the two machines. | [transfer paths](transfer-paths.md) |

These figures are of the **first release**, on the same kind of machines, with `--memory 256MiB` and 2.9 GB of 1 KB strings. Their network
carried 65 MB/s on one connection and 97 MB/s on three. [The journal](full-size-run.md) has the commands.

| Figure | Measured |
| --- | --- |
| Restart of a killed follower at 15,000 ops/s | 0.24 s (0.24-0.25) |
| Uncached reads; `slotkv verify` (one run each) | 11,500 keys/s; 18 s |
| Peak resident size of any node | 191 MiB |

## Failover and shared machines

Both figures are for full-size players at 6,250 ops/s on separate machines of 4 cores. Stock clients write again within 0.4 to 1.1 s, by library, after a leader
is killed, and 0.7 to 1.2 s after it is cut off from its shard; [Clients](../docs/clients.md#leaving-a-failed-leader) has each library, and a paused leader.

With 30% of every core taken by other work, one slot moved 26 times in ten minutes at a median of 53 MB/s, and the longest write took 320 ms. That is one run at
the limit of the shard's capacity. [The journal](stolen-cpu-time.md) has the command, and the earlier builds that exceeded 500 ms.

## Latency and CPU time at a moderate load

One shard serves cached keys at 6,250 ops/s. [The commit schedule](../docs/design/architecture.md#when-a-batch-is-proposed) spends CPU time to
hide a long round trip, and saves it on a short one. The CPU time is that of three replicas, and the virtual machines had busy hosts.

```sh
slotkv bench --seed HOST:PORT --workload mixed --keys 10000 --rate 6250 --connections 256
```

| Round trip to the leader; to its followers | p50 | CPU time of an operation |
| --- | --- | --- |
| Loopback, six cores | 1.8 ms | 149 µs (147-150) |
| 2 to 4 ms; the same (six samples) | 6.3 ms (5.4-7.0) | 193 µs (178-200) |
| About 3 ms; about 11 ms | 16.6 ms (15.7-18.1) | 178 µs (161-183) |

## Small cached keys on one machine

The machine has 32 AMD EPYC cores and an ext4 disk that writes 1.2 GB/s and syncs 4 KiB in 0.22 ms. All servers share six
cores, and the load generator has eight others. The systems alternate on fresh clusters, and the same binary varies by 10 to 15%.

```sh
slotkv bench compare --duration 4s --systems slotkv,baseline --baseline FIRST_RELEASE_BINARY --data-dir /mnt/disk
```

The first two columns of figures alternated. The peers ran only beside the **first release**, in an earlier series, so they give no ratio to today's build.

| Figure | slotkv | First release | Best peer, earlier series |
| --- | --- | --- | --- |
| Longest write in 100 cutovers at 30,000 ops/s | 20 ms (13-29) | 15 (10-30) | Redis 13 (11-259) |
| Stall of the median cutover | 5.4 ms (5.0-5.5) | 5.6 (4.9-6.6) | Redis 5.5 (5.2-5.9) |
| Migration of 1 GB under that load | 256 MB/s (255-264) | 293 (279-334) | Redis 151 (109-157) |
| p99.9 during that migration; 3 to 5 ms before it | 11 ms (10-14) | 10 (8-10) | Redis 20 (20-22) |
| SET | 128k/s (116-135), 34 µs | 131k (120-138) | durable Valkey 51k (49-51), 87 µs |
| SET at pipeline 16 | 524k/s (472-557), 10.5 µs | 523k (454-581) | durable Valkey 194k (186-201), 27 µs |
| Lua purchase | 103k/s (95-109), 48 µs | 103k (97-112) | durable Valkey 28k (26-30), 164 µs |
| GET | 253k/s (220-268) | 277k (249-289) | Redis 241k (229-250) |
| GET at pipeline 16 | 1,790k/s (1,609-1,853) | 1,807k (1,706-2,019) | Redis 996k (984-1,099) |

[Longer series](removed-optimizations.md#recovering-the-loss) also show pipelined GET 5 to 8% below the first release.
The microseconds are the CPU time of all three replicas for one operation. The nodes had CAP_SYS_NICE, which saves about 15% of it.
[`slotkv import-limit`](../docs/design/migration.md#snapshot-transport) trades the rate of a migration for lower client latency.

The remaining figures of this section are of the **first release**. Over 120 s, with compaction, the three
write rates were 136k, 467k and 81k/s. TLS on every port cost 7 to 17% of the throughput. At 80,000 writes/s to one moving slot, p99 was at most 6.8 ms.

| Event, without a peer | Measured | Method |
| --- | --- | --- |
| A follower is rebuilt or keeps pausing | The slowest operation takes 27 ms (25-55) at 300,000 SET/s. | [failures under load](figures-by-commit.md#failures-and-overload) |
| Twice the capacity is offered | The excess queues in the client, without a failure or an election. | the same |
| 300 slots turn hot on 24 shards | The busiest shard is within 1.2 times the mean after 8 and 10 s. Only 50 MB moved. | [`--hot-event`](automatic-rebalancing.md) |

## Other clients during storms and large requests

The nodes share six cores of the same kind of machine, with their data on tmpfs. No run had an election or exceeded `--memory`.

| Load | Latency of other clients | Method |
| --- | --- | --- |
| 19,500 clients refresh 240 ranges from one shard, within 0.33 s | p99.9 is 12 ms (11-31). | [`--storm-clients`](routing-storm.md#a-writer-of-lower-priority) |
| They also reconnect, within 0.95 s | p99.9 is 44 ms (33-56). | `--storm-reconnect` |
| They refresh 2,000 ranges, within 1.6 s | p99.9 is 8 ms (6-11). | `--storm-clients` |
| 64 transactions write 50 MB each, and most get `OOM` | The longest write takes 20 to 66 ms. | [six runs](memory-budget.md#on-an-idle-machine) |
| Clients write values of 1 or 32 MB, or 32 run `KEYS *` on a million keys | The longest write takes 8 to 41 ms. | the same |
| 3,000 or 6,000 clients request large replies and do not read | The longest write takes 33 to 431 ms. | the same |
| A sorted set of 2.5 million members loads in scattered order, in 44 s (43-44) | p99.9 is 8.7 ms (8.6-8.9), and 3 ms before. | [`--big-key-shuffled`](sorted-set-index.md#loading-in-scattered-order), twelve cores |

An [idle, empty node](idle-node.md) has a resident size of 39 to 41 MB (one run), of which 32 MB are the binary's shared pages.

## 240 shards

One run of the **first release** used 240 shards on 135 machines, most with 8 cores and six nodes, and 100 load machines with 20,000 connections.
Its 40 million players were **scaled down 400-fold**, to 0.7 KB, and fit in memory. Requests arrived in pipelines of four.
[The journal](full-size-run.md) has the commands.

The cluster held 1.5 million ops/s for 385 s, with a p50 of 7.9 ms and a p99 of 31 ms, at 150 µs of CPU an operation. Of 578
million operations 422 failed, all during injected faults. A shard's rate was 104% of that in a cluster of twelve shards.

![Latency and throughput through a rebalance, faults and a hot event on 240 shards](../docs/images/full-size-run.svg)

| Event under that load | Result | Slowest operation |
| --- | --- | --- |
| None | | 123 ms |
| 16 shards are added | 1,024 slots moved in 8 s. An unexplained election followed. | 326 ms; 1.6 s in the election |
| Two machines lose power and two are partitioned | All 84 migrations completed, and 346 writes had an unknown outcome. | 1.2 s; 9.9 s in a partition |
| A slot takes 80,000 writes/s, with an import limit of 50,000 | `refuse` rolled back after 1.6 s. `throttle` completed in 44 s, and 1.2 million of the excess writes timed out. | 190 ms |
| 300 slots on 6 shards turn hot | The busiest shard was within 1.2 times the mean after 39 s. | 2.7 s at the onset |
| 20,000 more clients refresh their routes while a 2 GB sorted set moves | Every refresh took at most 725 ms, and the set moved in 96 s. | 680 ms; 1.0 s on the set |

## Estimates for 12 TB

These are calculated from the first release's figures for 240 shards of 50 GB, and **not measured**. No shard of that size was tested.

| Figure | Estimate | Basis |
| --- | --- | --- |
| Memory and disk for six nodes | 32 GB and 600 GB | a budget of a tenth of the data; twice the data for compaction, imports and restores |
| Adding 16 shards (750 GB) | 16 to 48 minutes | 49 MB/s for each new shard, or 16 MB/s if six new replicas share 97 MB/s |
| Spreading 300 hot slots from 6 shards | 4 minutes | 25 GB from each source at 104 MB/s |
| Rebuilding a replica; a machine | 21 minutes; 52 minutes | 40 MB/s; 97 MB/s |
| `slotkv verify` of one shard | 5 minutes | 170 MB/s |

At 2,000 shards each has only 8 slots, so load balances in steps of 12% of a shard, and `CLUSTER SLOTS` exceeds 500 KB.
