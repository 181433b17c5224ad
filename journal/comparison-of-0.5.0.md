# 0.5.0 beside 0.4.0 and Redis

0.5.0 misses T13, T22, T23 and T24, and meets T15 only through a router. Against 0.4.0, one pipelined connection is 2.5 times as fast, an overloaded shard answers within 0.5 s instead of 2 s,
and `--memory` holds. An idle node needs 3 MiB more. Pipelined purchases and the routing storm may be slightly worse. No checked answer was wrong.

## Method

Each group of loads had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. The versions ran alternately, three times each, and every cell lists the runs in their order.
0.4.0 is e1a1a4f6. The load generator and the harness were always those of 0.5.0. 0.4.0 has no router.

## Full-size players

0.5.0 is 1e16d4b0. Each round ran 0.4.0, Redis 8.8 (`io-threads 4`, which was not tuned again; all data in memory, no synced writes) and 0.5.0:

```sh
python3 test/fullsize/measure.py --slotkv ./slotkv --bench NEW_BINARY --dir DIRECTORY --seconds 4 --bench-flags '--trade-percent 0' \
  mean single multiplexed pooled overload routed-mean routed-single 'routed-crowd --connections 1024' routed-overload
```

A preceding `mean` of 15 s loaded the players. Its replicas needed 651 µs an operation (0.4.0) and 594 µs (0.5.0) directly after the load, with a p99 of 15 and 29 ms. slotkv restarted before each round, and Redis was loaded anew.

**These runs are noisy.** The virtual CPUs waited for the host for 46, 18 and 1 s in the rounds of 0.4.0 with Redis, and for 54, 75 and 19 s in those of 0.5.0. The closed loops of one build differ by up to 60%.
Earlier runs on another machine of the type gave 33,000 to 42,000 ops/s directly, 54,000 to 61,000 through a router, and 84,000 to 95,000 for Redis, so similar ratios.

| Load | Figure | 0.4.0 | 0.5.0 | Redis |
| --- | --- | --- | --- | --- |
| 512 direct connections | Thousand ops/s | 23.1, 29.4, 27.4 | 30.7, 25.2, 39.6 | 65.8, 61.2, 62.3 |
| | p99, ms | 43, 33, 42 | 32, 38, 27 | 15, 15, 15 |
| | Leader's CPU µs | 149, 124, 133 | 119, 133, 94 | 41, 44, 42 |
| | All replicas' CPU µs | 225, 158, 167 | 175, 196, 118 | 49, 53, 49 |
| 64 pipelines of 16 | Thousand ops/s | 34.9, 45.6, 34.3 | 40.7, 31.4, 50.6 | 73.6, 64.3, 77.0 |
| | p99, ms | 106, 91, 110 | 92, 117, 82 | 26, 32, 24 |
| | Leader's CPU µs | 101, 77, 107 | 89, 110, 67 | 30, 37, 28 |
| 1,024 routed connections | Thousand ops/s | | 33.6, 42.1, 49.0 | |
| | p99, ms | | 75, 56, 54 | |
| | Leader's CPU µs | | 80, 71, 67 | |
| | All replicas' and the router's CPU µs | | 262, 234, 212 | |
| One direct pipeline of 512 | Thousand ops/s | 7.5, 8.2, 7.4 | 24.9, 16.0, 18.7 | 34.4, 39.3, 47.9 |
| | p99, ms | 99, 103, 106 | 38, 64, 54 | 29, 26, 22 |
| One routed pipeline of 512 | Thousand ops/s | | 23.2, 14.6, 22.3 | |
| | p99, ms | | 37, 69, 41 | |
| 6,250 ops/s directly | All replicas' CPU µs | 340, 263, 302 | 299, 284, 263 | 259, 206, 188 |
| | p50, ms | 2.7, 2.0, 2.3 | 2.1, 2.4, 2.1 | 0.4, 0.5, 0.3 |
| | p99, ms | 8.4, 6.2, 6.0 | 6.8, 6.1, 6.4 | 4.4, 6.0, 4.8 |
| 6,250 ops/s routed | All replicas' CPU µs | | 274, 326, 332 | |
| | Router's CPU µs | | 135, 150, 139 | |
| | p50, ms | | 2.5, 2.9, 2.4 | |
| | p99, ms | | 7.9, 7.7, 8.0 | |
| Direct overload | Thousand ops/s served | 19.1, 20.7, 26.2 | 27.7, 19.9, 25.7 | |
| | % of the preceding closed loop | 83, 70, 96 | 90, 79, 65 | |
| | Longest answer, ms | 2,474, 2,097, 1,991 | 412, 432, 426 | |
| Routed overload | Thousand ops/s served | | 48.9, 44.2, 52.9 | |
| | % of the preceding closed loop | | 146, 105, 108 | |
| | Longest answer, ms | | 295, 496, 449 | |

| Target | Required | Median of 0.5.0 | Verdict |
| --- | --- | --- | --- |
| T13, directly | 1x Redis | 0.49x (0.4.0: 0.44x) | Missed |
| T13, through a router | 2x Redis | 0.68x, and every p99 was over 50 ms, so the capacity is lower still | Missed |
| T15, directly | 90% | 79% (0.4.0: 83%, of a lower rate) | Missed |
| T15, through a router | 90% | 108% | Met, with the reservation below |
| T22 | 55 µs pooled; 30 multiplexed | 119; 89 (0.4.0: 133; 101) | Missed. The gain is within the noise. |
| T23 | 190 µs | 284 (0.4.0: 302) | Missed. The gain is within the noise. |
| T24 | 33,000 ops/s | 18,700 directly and 22,300 routed (0.4.0: 7,500) | Missed |

A share over 100% means that the closed loop underestimated the capacity, so the routed runs offered less than 1.5 times of it. The first served 97% of its offer and was hardly an overload.
The other two offered 1.3 and 1.5 times the best closed loop (49,000), and served 90% and 108% of that. [goodput-in-overload.md](goodput-in-overload.md) has the profiles and attempts of the missed targets.

## Not to get worse

0.5.0 is 1485dc26. The virtual CPUs waited for under 1 s in each round, except for 8 s in the first of 0.5.0. A median counts as worse if it lies outside the range of 0.4.0.

- **Cached keys:** three replicas on four cores; `slotkv bench --keys 20000 --connections 256 --rate 0 --warmup 1s --duration 2s`.
- **Hot slot:** two shards on six cores; `--workload hot-slot --keys 100000 --rate 80000 --connections 128 --duration 2s --cutovers 3 --cutover-interval 1s`.
- **Routing storm:** the same cluster; `--storm-clients 15000 --storm-one-shard --storm-rounds 25 --storm-without-cutovers`, beside 3 s of `--workload mixed --rate 10000 --connections 16`.
  In all rounds but the first of 0.5.0, the storm ended before that load did.
- **Memory:** one shard with `--memory 512MiB`, 5 s after its start. Then 64 connections each send a transaction with a `BITOP` of 50 MB, or a script that writes 50 MB.

| Figure | 0.4.0 | 0.5.0 | Verdict |
| --- | --- | --- | --- |
| `GET`, thousand ops/s | 175, 174, 165 | 152, 181, 174 | Equal |
| CPU µs | 20.3, 20.7, 22.4 | 24.5, 20.4, 20.3 | |
| `GET`, pipeline 16 | 1,272, 1,216, 1,057 | 1,144, 1,231, 1,122 | 6% lower, within the range |
| CPU µs | 2.8, 2.9, 3.5 | 3.2, 3.0, 3.2 | |
| `SET` | 108, 115, 98 | 99, 104, 101 | 6% lower, within the range |
| CPU µs | 28.8, 26.2, 31.9 | 32.7, 30.9, 31.7 | |
| `SET`, pipeline 16 | 373, 505, 441 | 407, 475, 443 | Equal |
| CPU µs | 9.5, 6.8, 8.1 | 8.8, 7.5, 8.0 | |
| Purchase | 63, 73, 72 | 53, 82, 72 | Equal |
| CPU µs | 54.2, 45.5, 48.0 | 63.6, 41.8, 48.3 | |
| Purchase, pipeline 16 | 197, 195, 194 | 153, 203, 182 | **6% worse**, though one run was the best of all |
| CPU µs | 19.5, 19.4, 19.8 | 24.7, 19.0, 21.0 | |
| Hot slot: longest write, ms | 42, 30, 25 | 52, 23, 22 | Not worse. All runs served 80,000 ops/s. |
| p99.9, ms | 25, 16, 16 | 31, 14, 14 | |
| Routing storm: p99.9, ms | 51, 60, 51 | 72, 55, 61 | **10 ms worse**, and 1 ms outside the range |
| Idle RSS of the first node, MiB | 54.0, 53.9, 54.4 | 57.6, 57.0, 56.8 | **3 MiB worse**, of which 2 are pages of the binary |
| Of the other two (range) | 47.6-48.1 | 50.9-51.1 | The same |
| Peak RSS with transactions, MiB of 512 | 652, 627, 610 | 452, 449, 449 | Better: the bound holds |
| With scripts | 553, 594, 616 | 462, 469, 458 | Better: the bound holds |
| Longest `INCR` on another slot beside the transactions, ms | 30, 59, 47 | 64, 34, 57 | Within the range. 0.5.0 accepts 32 to 36 of them, and 0.4.0 17 to 19. |
| Beside the scripts | 88, 61, 64 | 246, 89, 135 | **Worse.** 0.5.0 accepts 30 to 32 of them, and 0.4.0 13 to 15. |

## The loss of a zone on one machine

4cc6d44c ran 24 shards on six simulated machines in three zones. Two go-redis clients sent 6,000 ops/s in all through routers for 60 s, and the fault lasted 20 s. 0.4.0 and Redis were not run.

```sh
test/scale/zone_loss.sh ./slotkv FAULT 2 6000 20 --workload full-size --slots 0,3500,7000,10300 --players 4000
```

| Fault | Migrations running | Bad operations of 360,000 | Longest write, ms |
| --- | --- | --- | --- |
| `kill` | 4, 4 | 0, 0 | 142, 118 |
| `pause` | 4, 4 | 0, 0 | 150, 279 |
| `partition` | 4, 4 | 0, 0 | 164, 67 |
| `starve` | 4, 4 | 0, 0 | 75, 140 |

Every plan completed, and `slotkv verify` passed. **These runs probably contain no failover of a shard with players.** Only four shards had any, and no write took as long as an election after a pause or a partition.
Their leaders were not recorded, but a further `partition` with `--slots 0,700,1400,3500,7000,10300` recorded them: the lost zone led only shards 16 to 23, and the players were on shards 0 to 15.
That run had no bad operation and a longest write of 130 ms, although its virtual CPUs waited 804 s for the host. So the table shows the loss of followers and of the controllers' leader.
To include a failover, the players need slots above 10,922.

**Four runs with more shards failed before their fault.** With `--slots 0,700,1400,3500,4200,4900,7000,7700,8400,10300,11000,11700 --players 8000`, a client's unthrottled load of the players ended each time with
`UNAVAILABLE shard N did not serve the request before its deadline; the command was not executed`. The cause was not investigated. The virtual CPUs waited for the host for 47, 23, 5 and 64 s, and all 72 nodes shared one disk.
