# Degraded machines

## Problem

A leader with 200 ms syncs or 5% packet loss kept leading. Lower absolute limits had been [tried and removed](stolen-cpu-time.md): on one saturated disk they caused hundreds of transfers.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who judges | The controllers, which a failover must not need. The leader, whose verdicts end with its term. | Each replica judges itself from its peers' levels. |
| Which end of a link | The leader sees only its own two links. | All voters ping each other, and each reports its better link. |
| Loss | Round trips: TCP hides most losses on a busy connection. | `TCP_INFO`, less the duplicates, and bursts of pings on the followers' idle link. |
| Scheduling delay | Raft's tick, whose period is that of a CPU quota. | A timer with a random period. |
| Own load | The existing `IsSaturated`: any leader with data beyond its memory moves 4 MB/s, and would never hand over. | The usage relative to that before the delay. |

## Results

One shard with TLS and one router in the faulty zone, `slotkv bench --players 5000 --rate 6250`. The faulty machine was a network namespace. The five faults ran side by side on
16 cores and a disk that other work shared. The figure is the first of three seconds with a p99 under twice the normal 9 to 14 ms.

| Fault on the leader | Injected by | Before, one run of 15 s | Now, three runs, s | Failed operations: before; now |
| --- | --- | --- | --- | --- |
| Syncs of 200 ms | `strace` | never | 4, 4, 8 | 5,544; 0 |
| 5% loss each way | nftables | never | 8, 5, 9 | 0; 0 |
| 25 ms each way | a relay between TUN devices | never | 8, 4, 4 | 850; 0 |
| 10 Mbit/s | `tbf` | never | 8, 5, 6 | 43,207; 4, 0, 5 |
| Stopped for 150 of 158 ms | signals | never | 8, 5, 6 | 694; 0 |

The first runs had recovered after 4 to 6 s, and then all had a p99 of 40 ms in the same second. The longest operation took up to 7.4 s from its intended send time, because the benchmark's backlog grows until the handover.

With 1,000 full-size players, directly after their load and at a load average above 100, slow syncs took **12 s**, which misses T19, and the stops took 5 s. They failed 2,331 and 1,503 operations (one run each).
Presumably windows with compactions counted as the leader's own load.

The same faults on a follower left the p99 near normal, also before: routers already prefer the fastest replica. Two of three such rounds had stalls of seconds in all five clusters at once, presumably of the shared disk.

No replica was degraded, and no leader changed, in these runs on 32 cores with a load average of 50 to 70:

| Run | p99 |
| --- | --- |
| 8 shards at low priority, 4,000 ops/s for 150 s | 194 ms |
| One shard and 4,000 connections in a closed loop on three cores, 90 s | 494 ms |
| Two shards, 1,200 full-size players, six migrations | 19 ms |

Not measured: data beyond the page cache, separate disks, where one replica's compaction could look like a fault, and the CPU time of the pings.

## What failed

- On the link of 10 Mbit/s the handover took 12 s. Pings wait behind entries there, and a link without an answer had no level. It now counts as 0.9 s while the peer's own pings arrive.
- Leadership circulated when the fault followed the leader, because the older rule for late ticks chose a degraded successor.
- A follower with 200 ms syncs once stayed undetected, after a stall of all replicas. The likely cause is a baseline that the stall had lowered. A follower's load now counts only if it exceeds a peer's.

## What stays undetected or late

**A faster handover was tried, and undone.** With three net windows instead of four, `TestSharedOrBriefFaultDegradesNoReplica` failed in 9 of 20 seeds for slow disks and 2 of 20 for slow CPUs, and also for packet loss. With two, it failed in all 20 for slow disks.
One second less would thus cost needless handovers and quarantines after faults of 1.5 s, or faults that all replicas share. A fault cannot be told from a brief one before it has outlasted it.

**While a peer is down,** every commit needs both remaining replicas, and every read a round trip between them. No handover then shortens a slow sync or link, and one link does not show which end is faulty.
Only a report is missing, and a handover from a starved leader, which would help in part. The expected failure is `degradation_beside_dead_peer_is_unnoticed`.

**Slow reads** have no level to compare. A follower without clients reads almost nothing, so it would need reads of its own past the page cache. Those were not built, nor was a comparison of the controllers, which no request waits for.
The expected failures are `slow_reads_are_unnoticed`, `degraded_controller_is_unnoticed` and `mild_fault_of_busy_leader_is_unnoticed`.

## Failover

A stress test of 0.4.0 had every shard write again 1.19 s after a zone was paused or cut off. That did not recur, so the timeouts are unchanged. With 12 shards as real processes and
one router, in eight faults with four lost leaders each, idle shards wrote after 473 to 601 ms, and busy ones after 604 to 695 ms. No plan was running, unlike in that test.

## Not done

A direct client whose request waits in a stalled read still gets no reply. Its worker owns the connection inside a system call, so that needs asynchronous reads. A router repeats the request elsewhere.
