# 720 nodes on one machine

## Problem

With 240 shards on 32 cores at 15,000 ops/s, twelve parallel migrations made a write take 5.7 and 12.7 s. The idle nodes used 4.4 cores, and moving
one empty slot cost 460 ms of CPU time among them. The aim was a fifth of both costs with the same failover time, and no write over 500 ms.
**The move's cost is nearly there. The idle cost and the longest write are missed.**

## Method

A virtual machine with 32 AMD EPYC cores and one disk ran `slotkv cluster up --shards 240 --memory 256MiB` and the load. CPU time is the sum of the nodes'
`schedstat`: while idle, and then above that during 19 moves of an empty slot. Then came

```sh
slotkv bench --rate 15000 --players 48000 --connections 16 --moving-slots SIX-RANGES --bulk 96MB --duration 28s
```

and for 18 s of it twelve loops of `slotkv migrate`, each with ten slots between its own two shards. Six moved 16 MB, and six only a few players.

## What it cost, and each change

A wakeup of an idle Go process costs about eight context switches and 300 µs here, far more than the work that it does.

| Cause | Change |
| --- | --- |
| A moved slot woke four goroutines in every node, moved a read deadline, and later rewrote `map.json`. | Only changes of nodes, shards and leaders wake them. Moved slots are saved within minutes, and at a stop. The stream is read by raw system calls. |
| Each move was a push of its own. | After a push, moved slots wait up to 100 ms, by the number of watchers. Leader changes do not wait. |
| Each transfer asked all 239 other leaders of its machine for a rate, ten times a second. | It asks the same eight. A machine whose first eight shards are idle then paces only for the two shards concerned. |
| Up to eight periodic tasks each woke the process. | They drift to common instants (`clock.AlignPeriod`). |
| The runtime's monitor polled every 0.5 ms through each sync. | Its timer slack is 5 ms while the process uses under a quarter of a core. |

Each pair of rows alternated on one machine. The first three changes were measured only together, and with all other changes since e6dd6b0.

| Build | Idle, cores | Empty move, ms | µs for an operation | Longest write, ms | Moves in 18 s |
| --- | --- | --- | --- | --- | --- |
| e6dd6b0 | 2.57, 2.29, 2.33 | 486, 402, 348 | 2,728, 1,658, 1,692 | 11,272, 1,090, 1,999 | 16, 78, 39 |
| The first three | 1.88, 1.84, 1.75 | 81, 83, 75 | 1,501, 1,524, 1,510 | 479, 537, 1,004 | 120, 108, 82 |
| The first three, up to 22% steal time | 2.03, 1.83, 2.06 | 94, 99, 118 | 1,471, 1,451, 2,872 | 1,352, 848, 22,676 | 97, 80, 17 |
| All five, the same | 1.60, 1.47, 1.56 | 102, 114, 124 | 1,330, 1,269, 1,297 | 999, 872, 4,227 | 109, 66, 70 |
| e6dd6b0 (its third run had 25 to 50% steal time) | 2.63, 2.27, 2.55 | 413, 469, 755 | 1,610, 1,542, 14,300 | 2,032, 774, 13,763 | 80, 53, 12 |
| **All five, and [no handover to a slow follower](stolen-cpu-time.md)** | 1.45, 1.42, 1.53 | 96, 93, 97 | 1,376, 1,373, 1,382 | 449, 770, 532 | 143, 117, 111 |

No run had a wrong answer. The last build had no failed operation, handover or rebuild of the controllers, and one unexplained election in one run.
e6dd6b0 rebuilt 6 to 18 times in every run.

The last two changes apart, on 12 shards of a busy machine, one run each: an idle node took 3.9 ms a second, 3.0 with aligned tasks and 2.9 with the slack.
An operation at 62 ops/s a shard took 1,586, 1,518 and 1,433 µs. On 720 nodes both together cut the context switches from 700,000 to 470,000 a second.

## Why the rest is missed

The traffic saturates that machine without any migration: at most 2% idle, and about 500 threads waiting for the disk. At 62 ops/s a shard nothing is batched, so it makes
22,000 syncs a second, and each operation wakes three processes. The slowest requests spent all their time on the commit, mostly on shards that were migrating.
Sharing syncs or wakeups among groups needs several groups in one process.

An idle follower still wakes for five heartbeats a second, for their outdated timeouts, and for one round of tasks.

| Tried or considered | Result |
| --- | --- |
| Moving only the deadline of a postponed tick, without `Timer.Reset` | 2,476 against 2,440 µs a second for a follower: the early expiry costs what the reset did. Not kept. |
| `GOMAXPROCS` of 1 or 4 | 3.7 and 3.5 against 3.7 ms a second. |
| Heartbeats every 300 ms | Not built. It takes a quarter from the margin that keeps a saturated machine free of elections. |
| No heartbeats in an idle group | Not built. A paused or cut-off leader would be replaced only after a client has timed out, and by my estimate it too ends just short of a fifth. |
| `timerfd` for idle ticks, which wakes one thread instead of three | Not built. The estimate is a third of the original cost, and the simulation cannot run it. |

A move of 16 MB takes at least 333 ms because a small snapshot is paced at 48 MiB/s. That, and not CPU time, is the likely cause of 419 ms against
215 at 94888bb. It was neither measured again nor changed.
