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
