# Warm leaders, and the longest write of a cutover

## Problem

A cutover, a transfer of leadership and a failover each put a replica with cold caches in front of the full load. With
full-size players, writes took 0.7 to 2.4 s after a cutover whose hold was 8 to 132 ms. Only slots with more than 4,000 writes/s were
warmed, by a scan from their first key, which for a slot of 732 MB loads an arbitrary eighth. No figure of the server showed the stall.

## What to load

A player's busy records (wallet, profile, headers) are a few KB, scattered among 300 KB of items that are read about once in minutes.

| Option | Verdict |
| --- | --- |
| Counters for fixed key ranges | Not built. Every range of a slot has the same density, so it cannot find the busy 2%. |
| List the leader's record cache | Not built. It misses what iterators read, costs a walk of a million records, and ties warming to the cache's design. |
| Repeat a sample of the leader's commands on the followers | Not built. Followers would pay for the cold reads too, which warm nothing, and a destination does not have the data yet. |
| Keep the transferred tables in the page cache | Not built. It evicts the destination's own data, and does nothing for a failover. |
| **Count storage keys in a set-associative table** | Chosen. It knows nothing of the key layout or of the caches. |

Keys that were read twice or more are loaded exactly. The keys that were read once are a sample of everything else: where they
lie densely the whole range is scanned, which covers a hot slot with more keys than the table has entries, and elsewhere one lookup in 32 opens the
tables and loads their filters and indexes. The receiver sorts and plans, so the leader only copies pages of 64 KiB or a little more.

- **A request counts a key once.** A purchase reads its item and then writes it, which would make every item look busy.
- **The first density threshold was too loose.** At 16 KiB for each sample a destination loaded 406,000 to 462,000 records and exhausted its
  92 MB. With 8 KiB, on data with the newer packing, it loads 64,000 records (68 MB) in 1.7 to 3.2 s, and a single slot in 0.4 to 1.0 s.
- **The cutover waits for the whole summary,** up to 30 s, and not for a predicted miss rate. A prediction needs rates, and decayed counts
  understate them ninefold five seconds into an event. The summary's size already follows the load: an idle slot waits one round trip.
- **Warming starts after the snapshot,** because each ingestion invalidates the slot's cached reads. It overlaps the catching up of the change
  stream, and lengthens a move of 12 s by 1 to 2 s. A first pass during the snapshot could hide that; it was not built.
- **Cost.** Recording is 0.9% of a leader's CPU profile at 6,250 ops/s, and is capped at 50,000 reads a second. The table takes 6 MB at `--memory 512MiB`.

## What warming gains

Seven virtual machines of 4 cores, as in [full-size-players.md](full-size-players.md); mixed shapes, uniform access, all four slots. 5179004 at
8,000 ops/s, which is at or above the capacity of shard 1's leader. Runs alternate, and each has a move in both directions. The figures are the longest write
and the p99 in ms, in the 5 s after the cutover.

| | To shard 0 | To shard 1 | Longest write before any move |
| --- | --- | --- | --- |
| No warming | 1,114 / 823; 354 / 156 | 1,081 / 1,393; 705 / 623 | 225; 709 |
| Warming | 258 / 85 | 131 / 79 | 268 |
| Warming and `GOMAXPROCS=8` | 115 / 45; 152 / 46 | 59 / 38; 84 / 47 | 289; 111 |

That is two runs, or one: the other collided with a migration that an aborted run had left. A move to shard 0 starts from an overloaded source, whose backlog it inherits.
Twice as many Go processors as cores looks like a further gain. It is not the default, because it was not measured with cached keys.

Before lookups became cheaper, warming did not help at all; see [tag-locks.md](tag-locks.md). Two other cases, on one busy machine:

| Case | Without warming | With warming |
| --- | --- | --- |
| Killed leader, 3,000 ops/s on two slots: cache misses in the next 2 s (5,700 to 8,800 on the old leader) | 9,496; 9,480; 9,598 | 7,731; 7,091; 8,665 |
| Sorted set of 30 million members, 1,000 ops/s: ZRANK p99 in the 3 s after its cutover, ms (8 to 17 before) | 30; 10 | 14; 27 |

A follower already has the written keys, and most misses are items that no cache holds, so a failover gains little with this traffic. For the
sorted set a destination loads 308,000 records in 1.5 to 1.9 s, but the gain is below this machine's noise. In both runs without warming, which were also
the two in the other direction, the set's own operations queued for 2.3 and 6.9 s **during** the transfer. That was not traced; all nodes shared one disk.

## Tracing the rest

A throwaway patch logged, for each 200 ms, the slowest execution, lookup, commit, log sync and apply, the lateness of a timer and the collections,
beside the machine's disk and CPU counters.

| Suspect | Finding |
| --- | --- |
| A disk queue depth of one | Wrong for these disks, which answer in 0.1 to 0.4 ms. The leader ran out of CPU. |
| Pebble's block cache | A cache of 52 MB has four locks, and lookups waited up to 250 ms. [Point reads](point-reads.md) now bypass it. With them and the new transfer, the longest write at 6,250 ops/s fell from 3.8 s to 98 ms. |
| Catching up the change stream | Each batch read whole mebibytes of the log and used a part: 200 MB in 1.2 s for 80 MB of changes, with a collection in each 200 ms and commits of 20 to 37 ms. A read is now as large as the batch needs. Only a unit test measures this by itself. |
| The host of a machine | One lost 15 to 48% of its CPU time, and every run that it led collapsed. Record steal time, and pin the leaders. |
| `Purge` and file deletion | No slow interval was specific to them. |
| The first second after a cutover | Executions of up to 32 ms, while the page cache is still empty. Not removed. |
| Receiving tables on a busy leader | **Most of what remains.** At 70 to 78% CPU, a collection (20 ms of marking) then stretches lookups and commits to 15 to 35 ms each. The same happens without a migration, less often. Not removed. |

The same runs exposed a fault elsewhere: after an upgrade, a downgrade to 94888bb and a second upgrade, every replica found the durability marker
of the first upgrade and refused to vote. The older version's marker now takes precedence.

## The slowest request

Leaders keep one maximum for each slot, so a request costs one set lookup however many migrations run, and send it to the controller when it
rises. The figure cannot travel in the migration's outcome, because it is complete only 15 s later, and on the other shard. For a finished migration the controller commits
a repeated `FinishMigration`: a new command would stop older controllers during an upgrade, and they ignore the repetition.

For the two overloaded cold moves above it reported 1,275 and 1,366 ms, with holds of 69 and 18 ms. It counts reads too. It omits the network and the client's queue, so it
showed 76 ms for a move whose clients saw a longest write of 59 ms, and 34 and 44 ms in a run whose median for the slowest write was 53 ms.

## 100 cutovers

The same machines, with the leaders pinned. One of the four slots (0.75 GB) moves back and forth, 3 s apart, so every moment from the first start to the last pause counts,
and the deletion after one move falls into the next. The rows ran in this order: 15d97ad for the first four, 10f98e8 for the rest. Redis 8.8 is in memory and not durable.
Each cell is the longest write to any slot / p50 / p99 / p99.9 in ms. "Before" lasted 25 to 40 s for slotkv and 10 s for Redis, against 190 s or more and 45 to 70 s of migrations.

| Server, load | Cutovers, MB/s | Before | During | In the pauses | Slowest write to the moving slot: median, maximum | Longest hold |
| --- | --- | --- | --- | --- | --- | --- |
| slotkv, 6,250, uniform | 30, 138 | 76 / 10 / 36 / 68 | 168 / 12 / 59 / 128 | 90 / 9.3 / 38 / 76 | 53, 87 | 18 |
| Redis | 6, 87 | 15 / 1.5 / 5.7 / 9.5 | 210 / 2.3 / 67 / 191 | 37 / 1.5 / 6.0 / 11 | 96, 210 | 20 |
| slotkv, 6,250, Zipf 1 | 24, 143 | 36 / 9.7 / 22 / 51 | 128 / 11 / 44 / 90 | 60 / 8.5 / 23 / 47 | 38, 71 | 19 |
| Redis | 4, 76 | 26 / 2.2 / 7.4 / 17 | 260 / 2.9 / 67 / 226 | 19 / 1.8 / 6.6 / 13 | 86, 245 | 17 |
| slotkv, 6,250, go-redis | 22, 147 | 62 / 7.1 / 26 / 51 | 181 / 7.8 / 54 / 119 | 88 / 6.3 / 22 / 42 | 40, 88 | 8.8 |
| Redis | 4, 82 | 14 / 2.1 / 7.7 / 13 | 268 / 3.2 / 108 / 219 | 53 / 2.1 / 8.1 / 15 | 86, 256 | 17 |
| slotkv, 8,000, uniform | 24, 137 | 152 / 11 / 46 / 103 | 140 / 12 / 64 / 122 | 92 / 9.2 / 39 / 70 | 55, 78 | 44 |
| Redis | 4, 87 | 13 / 2.5 / 8.2 / 11 | 246 / 3.7 / 90 / 211 | 19 / 2.7 / 9.0 / 13 | 93, 232 | 19 |

No write came near 500 ms, no operation failed, no answer was wrong, and all 9,838 records were read back at the end. The longest write was 0.80, 0.49, 0.68 and 0.57 times Redis's, which had a fifth of the cutovers, so **half of Redis's is missed** in
three of four runs. It was 2.2, 3.5, 2.9 and 0.9 times that of the much shorter time without migrations; an equally long one was not run. The slowest writes were to the three slots
that stayed, mostly while their busy leader was receiving the fourth. The p99.9 in the pauses was 0.7 to 1.1 times that before.

Earlier runs at 6,250 ops/s, on 3783368 with the tracing patch: all four slots twice, 15 s apart, 35 ms before, 85 during and 98 after (p99.9 39, 79, 67); one slot eight times, 66, 106 and 57 ms.

Not measured: the other shapes, a disk capped at 3,000 operations a second, a shard's exact capacity, and a failover or a transfer of leadership on separate machines.

## Each shape, and a capped disk

8426b75 on seven machines of 4 cores, four slots in one migration, uniform access, there and back, one run each, with no peer
beside it. No operation failed and no answer was wrong. Each cell is before / during / in the 15 s after the migrations, in ms.

| Shape, ops/s | MB/s | Longest write | p99.9 |
| --- | --- | --- | --- |
| hash, 6,250 | 136 | 41 / 49 / 40 | 27 / 33 / 27 |
| strings, 6,250 | 144 | 42 / 131 / 125 | 35 / 65 / 73 |
| collections, 6,250 | 166 | 32 / 48 / 49 | 42 / 58 / 54 |
| mixed, 3,000, disks capped at 3,000 operations a second | 158 | 32 / 25 / 34 | 36 / 34 / 34 |

The strings miss both bounds: their longest write is three times the earlier one, and their p99.9 after the cutover 2.1 times.

On the same machines a sorted set of 30 million members, in ascending order, loaded in 303 s and moved in 21 s beside 5,000 ops/s
on other slots (one run). The queueing seen on one machine did not occur: over the move, ZRANK's p99 was 14 ms and the longest
ZADD 23 ms. The other slots' p99.9 rose from 17 to 28 ms, and no node exceeded 473 MB.

## Whether followers still need warming

The failover above had gained little, so the warming of followers was removed in 74f9b5c, which saves 150 lines. **The comparison showed a gain, and 486772f restored it.**
Three machines of 4 cores, four slots of shape `hash`, 12,500 ops/s, page caches dropped before each run, and 20 to 25 s of traffic before the change of leader.
Runs alternate. Each figure is the p99 / the longest request in ms, in the 5 s from the transfer or the 13 s around the kill.

| Change of leader | With warming | Without |
| --- | --- | --- |
| Transfer, uniform | 193 / 668; 330 / 729; 99 / 283 | 782 / 1,327; 737 / 1,311; 403 / 594 |
| Transfer, Zipf 1 | 48 / 125; 68 / 163; 47 / 87 | 424 / 635; 330 / 664; 309 / 502 |
| Kill, Zipf 1 | 207 / 741; 123 / 391; 283 / 762 | 1,360 / 2,736; 373 / 729; 332 / 815 |

A kill benefits only from the background rounds. Followers that have run for hours have a warmer page cache than these, which was not measured.
