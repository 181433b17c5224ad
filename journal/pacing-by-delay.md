# Bulk work yields to the delay that it causes

## Problem

At 5ccf122e a migration slowed down whenever the commands of a leader on either machine were slow, whatever the cause. A hot shard's commands are always slow, so its relief ran at the lowest rate.
Rebuilds had a fixed rate. Catch-up, checkpoints, compactions and deletions had none, and it was they that stalled the writes of a move.

## Options

| Option | Verdict |
| --- | --- |
| Keep the latency of commands, and add exceptions | Rejected. It cannot tell a full core from a full link, and an idle neighbor gives no signal. |
| A configured rate for each link and disk | Rejected. It is wrong as soon as a second transfer or another tenant appears. |
| **Probe the link and the disk as a commit uses them** | Chosen. Every process sees the same queue, so no coordinator is needed. A probe is a round trip and a sync of 4 KiB, and runs only during bulk work. |

## The rule, and what failed

The figures are from the queue model of the pacer's tests, with 1 to 6 processes on resources of 24 to 1,200 MB/s.

| Variant | Result |
| --- | --- |
| **Pause while a probe is overdue, and slow down from the third late probe on** | 90 to 97% of the capacity from 65 MB/s on, with a queue of 21 to 60 ms at p99. With unrelated stalls for 6% of the time it reaches 85 to 90%, and with stolen CPU time 78 to 84%. |
| Slow down from the second late probe on | 23% with stolen CPU time. |
| A floor of 4 MiB/s and a start at 64 MiB/s | Six processes on 24 MB/s built queues of seconds. |
| Each decrease follows the achieved rate without a bound | The pauses lower that rate, so it collapsed to 1 to 3 MB/s. |
| Each hop of a chain has the same limit | The hops paused in turn, and a simulated move took 8.0 s. It takes 6.8 s if forwarders tolerate twice the delay. |

A whole migration reaches less than the model. In a simulated cluster, 170 MiB on links of 40 MiB/s take 5.9 to 6.6 s, which is about 70% of the link, and the longest write takes about 100 ms.
Without the signal of delay they take 9 to 10 s, because the links drop packets, and a write takes 0.8 to 1 s. Other steps of the rate changed nothing, and blocks of 64 KiB gained about 5%.

## The weight of a disk

A command that misses the cache reads several blocks in turn, so it suffers a disk's queue several times. Four moves of 2.9 GB ran under 6,250 operations a second, with six nodes on six cores and one virtual disk.
The machine had much other load, so these figures only rank the variants.

| Allowed delay of a sync | MB/s | p99 of commands, ms | Longest write of each move, ms |
| --- | --- | --- | --- |
| 12 ms | 156 to 365 | 94 to 174 | 181 to 352, and three stalls of the whole disk of 3 to 7 s |
| **3 ms** | 187 to 351 | 29 to 35 | 56, 69, 582, 67 |

In those stalls the disk completed no request for seconds, after about 7 GB at 1 GB/s, and no delay had announced it. No rule that reacts to delay can prevent that.

## The hold

The hold used to begin after one short round, which a stalling disk also has between its stalls. It now also waits until the recent commits of both shards predict its end within 250 ms.
An overloaded shard never predicts that, and needs the cutover most, so [the wait is bounded](../docs/design/migration.md).
The source at first shortened its backlog only after that wait. With both shards overloaded, 2 of 16 simulated seeds then held writes for 740 and 810 ms. With the short backlog from the first change on, 1 of 17 took 578 ms.
