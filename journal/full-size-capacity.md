# Capacity and stalls with full-size players

## Problem

A shard held 8,000 ops/s of full-size players, 57% of what it holds with cached ones. Its longest write without any migration was 64 to
659 ms. The suspects were checkpoints, compactions, the log's sync, file deletion, the collector and too few Go processors.

The setting is that of [full-size-players.md](full-size-players.md). The virtual machines shared hosts with other load, and lost 1 to 28%
of their CPU time. One binary did 12,400 and 24,000 ops/s on two leaders in the same minute, so compare only within a row.

## Where the time goes

A throwaway patch logged each log sync, apply, read, execution and timer that took over 15 ms, and each collection, checkpoint and compaction.
A profile of the leader's whole machine in a closed loop, kernel included:

| Part | Share |
| --- | --- |
| reading blocks (the system calls 13.5, of which the device's doorbell 4; Snappy 3) | 16% |
| the network's tunnel, which is not ours | 11% |
| client sockets | 7% |
| compaction | 4% (13% in another profile) |
| the collector and allocation | 5% |
| idle | 16% |

| Suspect | Finding |
| --- | --- |
| Log sync, checkpoint, file deletion | At most 4 syncs in 46 s took over 15 ms, and none over 20, on a leader without steal time. No slow interval was specific to them. |
| The collector | The heap has 50 to 80 MB of room beside the cache, and the leader made 59 MB of garbage a second at 6,250 ops/s. Each collection marks for 20 to 45 ms. |
| Preloading | A login of collections ran most of its 300 commands twice. |
| Steal time and a restart | The writes of hundreds of milliseconds occurred only with these, or at saturation. |

## Changes

| Change | Effect |
| --- | --- |
| Buffers of replies and lookups come from a pool of size classes | Garbage fell from 59 to 23 MB/s on one machine (the second run also without preloading). Collections in the same 46 s fell from 176 to 63. |
| So do the overlay's buffers and the copies of cached values | They were 31% of the garbage that remained at 10,000 ops/s. Not timed by itself. |
| A block is read straight into its buffer, with one system call for a hit instead of two | With the first row: 17,200 against 18,200 ops/s on one leader and 12,400 against 11,300 on the other, which is within the noise. The profile lost `cachestat`, 2%. |
| A pipeline preloads only commands on another hash tag | Measured as no preloading at all, which is the same for a login: 24,000 against 17,200 ops/s, and 13,800 against 12,400. Executions over 15 ms fell from 1,751 to 555. |

Preloading stays for unrelated keys, because a client may send all its players over one connection. With four connections that each pipeline
16 item reads it gains 4 to 11% here: 7,376, 7,904 and 8,133 against 7,104, 7,140 and 7,316 ops/s, alternating. These disks answer
in 0.2 ms, and the round trip of 2 ms is most of that time. A slower disk was not measured.

## What did not work

**Twice as many Go processors as cores.** I expected this to be the main gain. Restarting for each variant only measured the hosts, so a patch
switched the variants of one running leader every 6 s. Each cell lists the rounds.

| Processors, wait for a miss | p99 at 10,000 ops/s, ms | Closed loop, 1,000 ops/s |
| --- | --- | --- |
| **4, start the read and yield** | 44, 59, 67, 35 | 19.5, 15.0, 14.8, 14.8 |
| 8, the same | 49, 51, 45, 34 | 16.7, 13.2, 14.9 |
| 4, plain `pread` | 155, 139, 119, 46 | 12.8, 12.9, 12.0 |
| 8, plain `pread` | 50, 87, 32, 29 | 12.8, 15.7, 13.0 |

More processors only replace the yield, and a collection then took 40 to 60 ms instead of 20 to 30. The default is unchanged. The table is also the
first clean measurement of the yield's own gain.

**Compactions on a thread of low priority** (nice 10, with 8 processors): 20,900 against 15,800 and 15,700 against 13,700 ops/s, but a p99 at 10,000 ops/s of
39 against 19 ms and 62 against 72. That is within the noise of a restart, so it was not kept.

**A pool only for buffers above 64 KiB** raised the garbage to 87 MB/s, because each reply grew back to 64 KiB by `append`.

**The direct read first lacked a test for `RWF_NOWAIT`.** On tmpfs every block then counted as a miss, and uncached SET fell from 87,000 to 39,000 a second.

## Disk space

One machine, 2.92 GB of players, then 130 s at 6,250 ops/s. The size is that of the live tables, without the log and without replaced tables that
await deletion, which add up to 0.1.

| Shape of the tree | Size over data, last 60 s | Compaction, MB/s |
| --- | --- | --- |
| **level 5 of 490 MB; Zstandard where it saves 15%** | 0.75 to 0.79 | 12 |
| level 5 of 245 MB; the same compression | 0.75 to 0.78 | 17 |
| level 5 of 245 MB; Zstandard in the last level | 0.72 to 0.74 | 13 |
| level 5 of 122 MB, level 0 compacted twice as often; Zstandard | 0.72 to 0.73 | 27 |

The last level alone is 0.67 with Zstandard, so 0.7 leaves 100 MB for overwritten values, which this load writes in 25 s. No shape reached it.
I expected a smaller level 5 to save 0.08; it saved nothing, and the gain of the last two rows is Zstandard's 0.03. That costs nearly three times
the CPU time of Snappy for writing and 1.7 times for each miss, on a leader whose limit is its CPU, so the default stays. Each row is one run, and none had reached a steady state.

## Capacity

One run of 10 or 12 s for each cell, before the second pooling change. A cell is the p99 in ms, and the capacity is the highest rate within three times the first cell.
A large sorted set was loading on the other shard during the first two rows. Kvrocks 2.14 had the third row's machines, 4 workers and no sync.

| Server | 3,000 | 5,000 | 7,000 | 8,000 | 10,000 | 12,000 | 17,000 | 20,000 | Closed loop, ops/s | Load, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first leader | 15 | | | 30 | 41 | 129 | | | 14,800 to 19,500 | 59 |
| the same, 400 cached players | 14 | | | | | | 27 | 20 | | |
| second leader | 23, 30 | | | 57 | 79 | 2,261 | | | 12,300 | 32 |
| Kvrocks | 481 | 247 | 3,080 | | | | | | 5,300 | 18 |

- **70% of the cached capacity is missed:** 10,000 against at least 20,000. The cached run at 14,000 had a p99 of 61 ms, which shows the noise. Cached players
  also need no compaction, because their overwrites coalesce. Block reads and compaction are 20 to 30% of the machine, and the page cache holds only 35% of the tables.
  This is a limit of the present design, and not shown to be one of the hardware.
- Twice Kvrocks is met in the closed loop (2.3 times). Kvrocks completed 9,900 ops/s while overloaded at 9,000, so that ratio is uncertain.
- The second leader at 12,000 and 14,000 ops/s, with 512 connections, refused 123 and 449 requests with `OOM`. In a similar run the refused requests were logins and
  purchases, for lack of client memory.

## 100 cutovers at 8,000 ops/s

That is 80% of the first leader's capacity, and at the limit of the second's. One slot of 0.75 GB moves back and forth, 2 s apart. The rows ran in this order, the last on
82b62b3 and the others on bf5f982's storage with the tracing patch. Each cell is the longest write to any slot / p99 / p99.9 in ms.

| Server, access | Cutovers | Before (20 to 60 s) | During | In the pauses | Slowest write to the moving slot: median, maximum | Longest hold |
| --- | --- | --- | --- | --- | --- | --- |
| slotkv, uniform | 40 | 77 / 32 / 66 | 145 / 49 / 99 | 69 / 26 / 50 | 44, 97 | 36 |
| slotkv, Zipf 1 | 36 | 37 / 16 / 37 | 74 / 23 / 46 | 56 / 13 / 39 | 29, 56 | 21 |
| Redis 8.8, uniform | 6 | 31 / 10 / 18 | 406 / 49 / 261 | 53 / 23 / 45 | 151, 295 | 28 |
| slotkv, uniform | 24 | 40 / 23 / 51 | 203 / 77 / 160 | 83 / 39 / 77 | 50, 85 | 27 |

No operation failed, no answer was wrong, and all 9,838 records were read back at the end. The longest write was 0.36, 0.18 and 0.50 times Redis's. It was 1.9, 2.0 and **5.0** times that
of the much shorter time before. The last run's migrations were also slower (80 against 112 MB/s). It was not traced, so a busier host and a change of the code are both possible.

With all disks capped at 3,000 operations a second, a closed loop completed 6,600 ops/s. Ten more cutovers at 3,000 ops/s had a longest write of 24 ms before, 153 during and 37 in
the pauses, with no failure. Redis did not run beside them.

## One hot slot beyond the cache

1.8 million keys of 256 bytes in one slot, SET at pipeline 16, 80,000 a second offered. **The slot cannot take that even without a migration:** it completed 68,600 and 64,200 a second,
and 56,400 and 55,700 over two moves. The moves took 17 and 24 s on average, with holds of at most 42 ms. The client's queue grew until 1.5 and 1.2 million writes timed out unexecuted. No answer was wrong.

On one machine with four processors the leader takes 87,000 a second at 39 µs each. The lookup of the replaced key is 27% of that, and mutexes 12%. SET needs that lookup for the key count,
the expiry index and the old value's members. A blind write would need another layout, which was not built.

## The large sorted set

30 million members, 1,000 ops/s on the set and 5,000 on other slots, four moves in this order. ZRANK's p99 in ms:

| Move | Warming | 3 s before | During | 3 s after | Seconds |
| --- | --- | --- | --- | --- | --- |
| to shard 0 | 331,000 records in 0.8 s | 44 (the first reads since a restart) | 11 | **8.6** | 33 |
| to shard 1 | off | 6.9 | 9.6 | 26 | 57 |
| to shard 0 | off | 12 | 9.7 | 12 | 29 |
| to shard 1 | 330,000 records in 1.0 s | 9.0 | 9.7 | **7.8** | 47 |

All operations on small keys had a p99 of 9 to 13 ms in these runs, so a warm set is no slower than they are, and warming gains a factor of 1.4 to 3.
