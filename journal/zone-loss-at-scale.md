# The loss of a zone on separate machines

## Questions

One machine of 32 cores ran 120 shards through a zone's loss. No operation failed, but 21 of 5 million took over 2 s. There, 360 nodes, the routers and the
clients share processors and one disk, so the cause may be the machine. It cannot run 240 shards at all. Release 0.4.0 collapsed only on separate machines.

1. With 240 shards on separate machines, does a stock client see a bad operation when a zone is cut off, paused or loses power during a plan? How long is the longest write?
2. Do the controllers hold one election, mark no healthy node down, and correct every map within 3 s?
3. What does an operation cost a router and a node when it is spread over 240 shards, so that little is batched? That sizes the run at 1.5 million operations a second.

The smallest cluster that answers them is that of the earlier run, so that the figures compare: 60 machines of 4 cores in three zones, each with 12 nodes, and 8 client machines.

## Setting

Commit e90286d8. 240 shards with TLS and `--memory 768MiB`. Each client machine had 6 cores, one router and one `slotkv bench --client go-redis` at 7,000 operations a second, over all slots,
with small players. The zone of the controllers' leader failed for 40 s, 0 to 2 s after a drain of 24 shards had started. The network's tunnels use the machines' cores, processors differ
by up to a factor of 2, and the busiest machines lost **50 to 80% of their CPU time to steal** throughout. Without any fault the longest operation of 12 s took 0.4 to 1 s. The runs took 81 core-hours.

## Runs

All five are listed. None had a wrong answer, a lost write or a duplicate. Release 0.4.0 had 344,495 bad operations of 1.68 million in the 40 s.

| Run | Fault | Operations | Bad | Longest write, s | Polled maps are right after, s |
| --- | --- | --- | --- | --- | --- |
| 1 | cut off; one go-redis client for each machine | 5.0 million offered | 4.5 million, starting 20 s before the fault | 10.2 | 1.3 |
| 2 | cut off; imports limited to 96 KB/s | 4.2 million | 1,272 failed; the examples are refusals by the throttle of migrations, the first 6 s after the fault | 1.4 | 1.4 |
| 3 | paused | 5.0 million | 19 slow | 2.8 | 1.6 |
| 4 | power loss | 5.1 million | 0 | 1.8 | 1.8 |
| 5 | cut off | 4.2 million | 62 failed, 370 slow | 5.4 | 1.7 |

**The target of no bad operation and 1.5 s is missed.** The controllers met theirs: one election in each run, no healthy node marked down, and their leader used 0.2 cores, or 0.5 in the first 3 s (0.64 at the return after the power loss).
The last shard had a new leader after 0.8 to 1.2 s. 40 nodes, one on each surviving machine, were polled for their maps.

**Run 1 was a wrong setting, and a lesson.** go-redis has 10 connections for each processor, and a router is one server to it. 60 connections at 12 ms carry 5,000 operations a second, so the
client's queue grew from the first second. A cluster client has such a pool for each node. The target has 30 operations a second for each client, and the later runs had 440, in 16 clients on each machine.
The manual now says how to size a pool.

**Run 2.** The limit was meant to keep migrations running until the fault. It was below the writes to some moving slots, so the throttle refused them, as designed. The later runs had no limit.

**Runs 3 and 5, slow operations.** `bench` could not name them, so it now lists examples. Of 39 examined in run 5, all but one were watched purchases: three round trips, repeated after the null reply of a
failover or a conflict, each time through the client's queue. 351 of the 370, and all 19 of run 3, were on two client machines whose own generator ran 100 to 250 ms late. They needed 5 to 20 s to work off the
backlog of the failover.

**Run 5, failures.** Each example that names a shard names one of four whose leaders had been on one lost machine. Both of their surviving machines had about one core left of four, for 24 nodes.
They took over four leaders, and in the same seconds were the destinations of new migrations.

## Plans started migrations into the failure

The controllers pause a plan once the nodes are marked down, after about 5 s. In those seconds the plan started 11, 44, 71 and 82 migrations (runs 2 to 5).

| Option | Result |
| --- | --- |
| Mark nodes down sooner | Rejected: the timeout protects against false outages, and it changes clients' routing. |
| Skip shards whose leader reports an inactive member | Not built: a failed link would block a plan for good. |
| Assess the nodes that are overdue, or unheard by a new leader, as if they were down | Chosen. It has no state and ends by itself. In the simulation no migration starts after the fault. If the controllers' leader survives, up to about 1.5 s remain. |

Its first version read the outage tracker twice, and started a move in the moment between "suspected" and "known". The test found that. The change has not run on separate machines yet.

On one quiet machine, 120 shards with a zone paused for 25 s ran alternately before and after this change and the next section's (`test/scale/zone_loss.sh`, 660,000 operations a run, 18 of 32 cores busy on average):

| | Bad operations, all of them slow | Longest write, s | Seconds in which migrations start, with the one before the fault |
| --- | --- | --- | --- |
| e90286d8 | 3,536, 0, 1 | 4.1, 1.7, 2.2 | 6, 8, 7 |
| f44886e9 | 0, 0, 2 | 1.5, 1.4, 2.2 | 3, 3, 3 |

The last two slow operations were not at the fault, but 1 and 5 s after the zone's return, when the plan had resumed at once. It now waits 10 s. That change has no measurement of its own yet.

## 2,000 routers

The cluster had 8 active routers, and the design has 2,000. `BenchmarkManyRouters` gives one shard of real processes 2,000 shard clients with TLS, and 6,250 small requests a second.

| Event | Longest request, s | Failures |
| --- | --- | --- |
| None | 0.01 to 0.05 | 0 |
| The leader is killed | 0.12 to 0.26 | 0 |
| The leader is paused | 0.76 to 0.99 | 0 |
| A restarted node gets the leadership at once (five runs) | 0.76 to 1.8 | 0, and 84 once |
| The same, 10 s after its start (five runs) | 0.06 to 0.13 | 0 |

The very first of eleven runs is not in the table. It had 13,378, 6,695 and 1,528 failures at the pause, the kill and the return, beside a load average of 155 on a shared disk. It did not repeat, and its cause is unknown.

Routers redial a dead node only every 5 s, so a node that leads right after its return first has to finish 2,000 handshakes. Leader spreading did that 5 s after a zone's return, for four leaders on each machine.
It now waits 10 to 15 s, and a leader that hands over prefers the follower that has been present for longer. Pushing the news of a return to the routers was not built: it concentrates 480 handshakes in each router, and the
leadership would still have to wait for them. An election or an operator can still choose such a node.

A node takes 270 to 285 MiB with these streams, and the three replicas 75 to 100 µs for a request.

## Cost of an operation

At 230 operations a second for each shard almost nothing is batched. The nodes then took 710 to 990 µs for an operation on these machines, half of it in system calls, and a router 170 µs, as much as go-redis itself.
With 40 routers at 1,400 operations a second each, the routers' figure was about 230 µs. So a run at 1.5 million operations a second needs about 500 cores for routers and clients alone, before tunnels and steal.

## With trades and the archive, on a host that withheld CPU time

These runs of `zone_loss.sh ./slotkv FAULT 10 12000 25` were to show whether the [estimate of the clients' queue](client-queue.md) causes bad operations. Each had about 780,000 operations, and no wrong answer.

| Commit | Fault | Failed | Over 2 s | Longest write, s | Nodes of 360 that refused for the estimate | Seconds that the 32 cores waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| fd5e78d4, without the estimate | pause | 229,679 | 543,069 | 11.1 | | 707 |
| 67f31c64 | pause | 107,800 | 559,682 | 10.2 | 1 | 464 |
| 67f31c64 | partition | 2,050 | 323,123 | 10.2 | 0 | 191 |

All three were overloaded, and the counts follow the withheld time, so they do not rank the commits.
The failures were not classified. Any refusal would have been one, so routed writes are now exempt.

### The cause is a shortage of CPU time

Each row is one run of the same command, with 660,000 to 790,000 operations. The nodes' CPU time is per operation. The last column is the time that the 32 cores waited for the host.
f44886e9 ran its own script, which has no trades and no archive, limits imports to 96 KB/s and ends 10 s sooner.

| Commit | Fault | Variant | Failed | Over 2 s | Longest write, s | Nodes' CPU, µs | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f44886e9 | pause | | 0 | 6 | 2.8 | 2,740 | 27 |
| 191b7325 | pause | no trades, no archive | 0 | 0 | 1.5 | 2,630 | 7 |
| 191b7325 | pause | trades only | 0 | 0 | 1.7 | 2,830 | 20 |
| 191b7325 | pause | archive only | 0 | 1 | 2.03 | 2,790 | 37 |
| 191b7325 | pause | | 0 | 0 | 2.0 | 2,840 | 7 |
| 191b7325 | pause | 60 shards | 0 | 0 | 0.96 | 2,300 | 35 |
| 191b7325 | partition | | 0 | 9 | 2.5 | 3,110 | 46 |
| f44886e9 | pause | `taskset -c 0-19` | 1 | 96,256 | 8.4 | 2,370 | 2 |
| 191b7325 | pause | `taskset -c 0-19` | 0 | 17,600 | 6.1 | 2,430 | 1 |
| f44886e9 | kill | | 19 | 209,452 | 10.2 | | 138 |
| 191b7325 | kill | | 54,973 | 260,745 | 10.2 | | 354 |
| 191b7325 | kill | | 62,983 | 264,074 | 10.3 | | 301 |
| 191b7325 | kill | | 118,364 | 547,488 | 25.7 | | 354 |

Both commits keep about 23 cores busy before the fault, and up to 28 at the zone's return. Both are overloaded on 20 cores, so the test has little headroom for withheld time.
Trades and the archive together add 8% to the nodes' CPU time, and 7% on 12 shards. The archive raises the idle cluster from 1 busy core to 3, which was not profiled.

**`kill` has no run on a quiet host, and no good run.** In one run of each commit, 39 of the 40 listed slow operations were due 28 to 29 s after the plan's start, just after the zone's 120 nodes restarted on the survivors' cores.
The last run was slow before the fault. These runs do not show whether the restart alone overloads the machine, or whether 191b7325 is worse at it.

## With ca1d9ba3 on separate machines

The same 60 machines, and 14 client machines at 4,000 operations a second each, with 2% trades. The warm-up was 1 s. After the power loss the durability markers were deleted, and the zone restarted under load.

| Fault | Operations | Failed | Over 2 s | Longest write, s | Maps are right after, s |
| --- | --- | --- | --- | --- | --- |
| power loss | 4.5 million | 5 | 2 | 2.2 | 1.9 |
| cut off | 4.5 million | 0 | 40, all about 15 s before the fault, as the clients started | 2.4; 1.6 after the fault | 1.6 |

So a zone's restart is not bad by itself: one slow operation fell into it. The five failures led to [the probes at an election of the controllers](bugs/controllers/probes-at-a-controller-election.md).

## With 1485dc26 on separate machines

The same setting, with a warm-up of 5 s. Each run had 4.3 million operations, and no wrong answer. **The target is still missed.**

| Fault | Failed | Over 2 s | Longest write, s | Maps are right after, s | Where |
| --- | --- | --- | --- | --- | --- |
| cut off | 184 | 913 | 2.7 | 1.7 | Most examined failures were on two shards whose new leaders had about 65% steal. 912 bad operations were on one client machine with as much; those examined preceded the fault. |
| paused | 0 | 28 | 1.6 | 1.6 | One client machine; those examined preceded the fault. |
| power loss | 0 | 4,221 | 7.0 | 1.3 | One client machine with about 60% steal, whose generator ran up to 408 ms late. The other 13 had none. |

A starved replica can win an election against a healthy one, as it did for one of those two shards. Preferring the healthy candidate was not built.
