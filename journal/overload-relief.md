# Relieving an overload at once

## Problem

The automatic mode planned 8 s after the onset of an event, also while requests queued. Its six concurrent moves then shared the links, so the first relief came after
about a slot's time multiplied by six. And the hot shard's latency slowed the transfers that were to relieve it.

## Decisions (87fd518)

| Question | Decision | Alternatives |
| --- | --- | --- |
| What is an overload? | A mean wait of 3 ms in the admission queue, or any refusal, in consecutive samples that span 1.5 s. A leader whose requests queue samples twice a second. | The commands' latency cannot show it: a pool of 256 connections keeps the backlog in the client, and the server answers in 10 to 20 ms. Two samples of a second can both hold a burst of 0.1 s. |
| Which load does the plan use? | The averages start anew with the queue. | The window of 5 s would still be mostly the old load, and the plan too small. |
| A plan that was too small | The cooldown is a quarter during an overload. | Demand in a client's queue cannot be measured. |
| The links | A move above 128 MiB has its destination to itself, and a source runs three. The next starts 0.5 s before the snapshot ends. | With one move at a time, the links idle during each warming and cutover. |
| Destinations | An overloaded shard is left out of a plan by load, and gets no further move of an urgent one. An automatic plan with no other move left is cancelled and made again. | A limit from the source's goodput assumes equal machines and equal requests. So a destination can still be overloaded by the one move that is running. |

The change was measured as a whole. Its parts have unit tests, and no run had an overloaded destination.

## Six times the mean load

The machines and the large shard of [pacing.md](pacing.md), and three empty shards on nine more machines, at a310ef7. Leaders were placed by hand.

```sh
slotkv rebalance auto on --min-ops 8000
slotkv bench --workload full-size --shape hash --slots 0-19 --reuse --surge 6 --surge-duration 30s
```

| Run | Plan starts | First cutover | Backlog gone | p99 under 100 ms for good | Longest write | Slowest request in the servers, moved slots |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.5 s | 6.2 s | 17 s | 26 s | 1,507 ms | 105 ms |
| 2 | 4.8 s | 8.3 s | 17 s | 17 s | 1,589 ms | 84 ms |
| 3 | 6.0 s | 9.1 s | 10 s | 21 s | 733 ms | 66 ms |

No operation failed or was refused. **The target, 3 s plus 1.2 times the links' time, is missed.** While it exported, the shard served about 29,000 of the 37,500 ops/s, so five slots (2.8 GB stored) had to move.
Plain TCP from both followers to the three destinations carried 702 MB/s (163, 259 and 280), which is 4 s and makes the target 7.8 s. The seconds of run 1:

| Seconds | Where |
| --- | --- |
| 2.5 | Detection and planning. In runs 2 and 3 the shard at first served 34,000 to 41,000 ops/s, so its own queue came and went, and the start fell back towards the rule of 6 s. |
| 4.0 | Five slots at the links' rate. |
| 4.5 | The plan moved 340 MB/s, not 702. A concurrent move has one sender and two paths, where the probe had two and six, and a slot's 22 tables leave connections idle at both ends. About 0.5 s of each move follow its snapshot. |
| 6 | The backlog of 1.9 s drained, while the shard was still close to its capacity. |
| 9 | Single seconds with a p99 of up to 180 ms, while the remaining slots moved. They were not traced. |

The next step is the third row: both followers for each concurrent move, without fan-out.

My first attempt used go-redis with a goroutine for each operation. Once its backlog had grown, the client used all of its 8 cores and sent 3,000 ops/s, so the server saw no queue. That run measures only the client.

## Three times the mean load

The large shard and one empty shard, with `--surge 3 --surge-rebalance-after 8s`. At e6dd6b0 a write took 25 s.

| Commit | The hot shard's leader | Longest write, ms | p99, ms |
| --- | --- | --- | --- |
| 4d743ce, five successive runs of 38 s | placed on a machine that had no steal time | 87, 138, 92, 140, 185 | 21 to 31 |
| efbf488, one run of 45 s just before | on a machine with 8 to 12% steal time | **803** | 317 |

No operation failed or was refused. The five runs pass because the shard's capacity now exceeds 18,750 ops/s, not because of the plan: it had moved four to seven of its ten slots when the traffic ended, at 4 to 7 s a slot.
In the failed run the p99 was 530 ms before the plan began, and still about 200 after seven slots had moved. That was not traced.

Moving leadership away from a busy machine as a first step was **not built or compared.** With one node on each machine, the successor gets the same load. The two rows suggest that it would help against a slow machine.

## The two stalls below capacity

**The 809 ms, when the migrations reported at most 241, was most likely the client's pool.** 256 connections carry 12,500 ops/s only while the mean latency is below 20 ms. Above that, operations wait in the client,
where no server sees them, and that wait grows for as long as the latency stays high. The urgent pacer accepted 100 ms on both shards, five times that bound. I could not repeat the original run, but traced the same signature twice. In
the table above the clients waited 11 to 19 times as long as the servers' slowest request. And in a move of [pacing.md](pacing.md#the-rule) whose longest write took 1,212 ms, the leader's log of each 100 ms showed
commands of 100 ms to just over 200 for 1.3 s, in which it completed about 250 of the 530 that were due, and then 1,100 to 1,650 until the client had caught up. The cause there was a transfer that filled the links to the leader. A destination now
paces urgent transfers by the ordinary objective, a transfer starts below the links' rate, and the shard's capacity is three times what it was.

**The 508 ms was not the deletion of tables,** as far as these machines can show. One process wrote 8 KB and called `fdatasync` every 2 ms, while another deleted 2 GB of files as the store does. The longest call, in ms:

| File system | No deletion | In steps of 512 KiB | All at once |
| --- | --- | --- | --- |
| ext4 with a journal | 9.7 | 9.1, 5.6 | 6.5 |
| ext4 with `discard` and no journal | 3.1 | 7.3, 11.9 | 7.2 |

In the seconds after more than 100 moves of the large shard, while the source's replicas deleted 1 to 4 GB, the longest write took 124 ms, and 243 with a leader that had 15% of steal time. That leaves the other observation of that run, that two of the three replicas were losing time to their hosts, so that no quorum
was free of it. Here a leader with 17% of steal time had a p50 of 14 to 23 ms instead of 6 to 11. This is a finding by exclusion: the stall did not recur.
