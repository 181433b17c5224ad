# A shard of 50 GB, and what limits migrations on one machine

## Problem

The user's shards hold 50 GB, and the largest one tested had 14.6 GB. The documented figures for that size were extrapolations.

## Method

`test/fullsize/large_shard.py` at the code of ca1d9ba3, on one otherwise idle machine: 32 AMD EPYC cores, 128 GiB of memory and one disk with 80 GiB free.
Each node had 4 cores and `--memory 4GiB`. 68 slots held 165,988 players (49.5 GB). Each step ran once, and the cluster was restarted between groups of steps.

Three replicas need 135 GB at their peak, so this was scaled down:

- **The two followers and the backup were on a tmpfs.** Their syncs were free, so commits, the rebuild, the backup and verify had no disk to wait for.
- The leader and the three replicas of the destination shared the disk.
- **The page cache was not limited.** About 45 GB of memory remained for the leader's 38 GB of tables.
- The backup used the space of the follower that had been deleted for the rebuild, so it ran with one replica down.

## Results

| Step | Result | p99, ms | Longest write, ms | Peak GB of a replica |
| --- | --- | --- | --- | --- |
| Load | 462 s, 107 MB/s | | | 45.4 |
| 6,250 ops/s right after it | 685 µs of CPU time an operation, all replicas | 14 | 71 | |
| Start of all processes | 1.2 to 1.6 s until all slots were served, four times | | | |
| 6,250 ops/s after that | 471 µs; later 275 | 5 | 14 | 38.4 |
| The same through a router | 514 µs | 7 | 17 | 41.6 |
| 512 direct connections | 41,367 ops/s, 135 µs | 23 | 52 | 39.3 |
| 1,024 through a router | 48,884 ops/s, 143 µs | 42 | 74 | 41.1 |
| Leader killed and started again | caught up in 1.1 s; 1,591 direct operations failed, which is a quarter of a second's traffic | 216 | 385 | 41.0 |
| Backup | 57 s, 34.4 GB written | 15 | 36 | |
| Rebuild of a follower | 39 s | 28 | 221 | 43.3 |
| Move of 17 slots (12.5 GB) | 66 s, 190 MB/s | 167 | 426 | 9.8 at the destination |
| Verify | 22 s | | | 30.7 after the move |
| Read-back of every player | 59 s | | | |

No answer was wrong, and only the kill failed operations. No node's resident memory exceeded 3.6 GB of its 4.3.

**The move back was refused:** it needed 9.5 GB, and 5.4 GB were "free above the disk reserve" on a disk with 25 GB free. I first suspected that the source had not released the moved tables, but it had shrunk from 40 to 30.7 GB.
The reserve is 27 generations of the record cache, so it grows with `--memory`: about 16 GB at 4 GiB, and an import leaves a quarter more. The sizing page gave only the 3.5 GiB of the default budget, and now has the rule.

### Without the page cache

A second load, at f0f6660c on another machine of that type, took 437 s and had the same peak sizes. Then 90% of each table on the disk was evicted twice a second.

| Step | Result | p99, ms | Longest write, ms |
| --- | --- | --- | --- |
| 6,250 ops/s right after the load, before any eviction | 951 µs | 27 | 85 |
| 6,250 ops/s after a restart | 547 µs | 5 | 15 |
| 512 direct connections | 29,630 ops/s, 186 µs | 42 | 112 |
| Move of 17 slots | 80 s, 156 MB/s | 651 | **1,303** |

No answer was wrong and nothing failed, but **that write breaks the promise of 500 ms**. It was not traced. The likely cause is the one of the next section: the leader's reads share a disk with three importing replicas.
The pacer evidently did not hold its objective of 35 ms; whether it had raised the objective was not recorded. Backup, rebuild and routed traffic were not repeated.

## Migration rate

`test/fullsize/move.py` on a machine of the same type: 2.9 GB of players (2.28 GB stored), six nodes on one disk, 6,250 ops/s. The variants alternated, with two moves (away and back) in each of two rounds.

| Variant | MB/s | Longest write, ms |
| --- | --- | --- |
| Unchanged | 396, 400, 310, 313 | 65, 108, 293, 44 |
| No pacing: it starts at 2 GiB/s and never slows down | 541, 457, 427, 305 | 182, 475, 586, **3,342** |
| 16 tables in flight instead of 8, and 4 ranges for the secondary sender instead of 2 | 307, 305, 327, 186 | 236, 93, 95, 418 |
| Unchanged, four moves without a pause, under `perf` | 287, 224, 138, 263 | 73, 174, 228, 56 |
| Unchanged, at 10 ops/s, while the host withheld CPU time | 211, 240 | 86, 99 |

**Neither attempt was kept.** Without pacing the median rises by a quarter, and writes stall for seconds. More parallelism gains nothing.

**Profile.** During the moves the machine's cores were 83% idle. The largest entries were the kernel's locks and task switches (3.8% of all samples), its socket copies (1.4%), `memmove` (0.5%) and Snappy (0.5%).
The disk was busy for 13 s of 13, and carried 810 MB/s of writes and 360 of reads. The slowest requests in the slow logs of both leaders waited 102 and 150 ms for a read of the device, and 17 to 26 ms for the quorum.
So the clients' cold reads queue behind the tables on the shared disk, and the pacer answers that as designed.

**Roofline.** Three direct writers reached 2,640 MB/s together at the start of the run. A move writes 6.8 GB and reads up to 2.3, which takes 3.4 s at that rate, or 850 MB/s of player data.
The unchanged code reaches 36 to 47% of it, and 64% at best without pacing. The target of 85% is **missed**. Redis did not run on this machine; its earlier 127 to 230 MB/s are from others.
The rate fell during the run in every variant, also without traffic, so the disk probably does not sustain its first figure. That was not measured again.

## Six times the mean load

A shard of 14.6 GB (`--shape hash`, `--memory 2GiB`) and three idle shards, whose nine nodes shared 12 cores. The load rose to 37,500 ops/s for 40 s.

| Run | Served | p99 under 100 ms for good | Longest write | Migrations |
| --- | --- | --- | --- | --- |
| All 12 nodes on one disk | 34,714 ops/s | never | 7.3 s | only one ended during the surge |
| The source's followers on a tmpfs | 37,496 ops/s | after 37 s; it was above for 10 s in all | 1.8 s | 15 slots in 29 s |

The first run is spoiled: the automatic mode was on during the load generator's initial reads, and the p99 was already 1 s before the surge. I take it that those reads started a plan, but its log was not kept.
The script now enables the mode when the measurement begins.

In the second, the p99 was under 100 ms from 6 to 9 s, and 305 to 1,269 ms for the next 7 s, in which the shard served 29,000 to 39,000 ops/s. After 16 s only one second exceeded 50 ms, with 235.
Neither stall was traced, and the host withheld 47 s of CPU time during the run. The last moves re-encoded 87% of their bytes as deltas, because the freshly loaded data had not reached the last level.
The targets of 10 s and 500 ms are **missed**.

## A sorted set of 2 GB in scattered order

With `--memory 2GiB` and all six nodes on one disk, 30 million members loaded in 185 s, and moved in 70 s right afterwards. Both targets are **missed** (150 s, and the rate of other data).
The set could not serve the 1,000 operations a second that were offered during the move, so they queued for up to 28 s. That matches the known cost of [unmerged runs](sorted-set-runs.md#what-runs-cost).
The longest write to another key took 553 ms. No change was tried.
