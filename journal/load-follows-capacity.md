# Load follows capacity

## Problem

At 240 shards, machines that had lost 40% or more of their CPU time kept 1.7 leaders each, while healthy ones stood 46% idle with 2.1. Leaders were spread by their number, and not at all during an outage.
A machine was either healthy or degraded, and 65 of 129 were marked, never for CPU time. All shards of a machine had the same two peers, and plans filled small disks as they did large ones.

## The estimate

| Option for a machine's demand | Verdict |
| --- | --- |
| The CPU time that its nodes use | Rejected. A starved machine uses exactly what it gets, and a healthy one is 80% busy at a fifth of its capacity, because batches shrink. Both look alike. |
| Its queueing delay | Only as evidence for a limit. It shows nothing until requests fail, and cannot predict a transfer. |
| **The shards' counted load, times the cluster's mean usage for each unit** | Chosen. It does not change when a leader moves. The absolute utilization is too high at a light load, and the ratios are right. |

The capacity is the nodes' usage plus the least of several remainders. Each of these failed first:

| Attempt | What happened | Fix |
| --- | --- | --- |
| A machine with late heartbeats has no report | The starved machine then equalled the median, and its leaders could not be moved. | The last report counts until the node is down. |
| Each node measures over its own second | A node that took over a backlog lowered the idle time before it reported its usage, so a healthy machine seemed to have 0.68 cores. | The nodes of a machine end their windows together. |
| Stolen time over the time with work | It gave 0.79 for a simulated 0.65 at a light load, because a burst also steals idle time. | A quarter of the idle time is in the divisor. |
| Loads averaged over 5 s, and held after an election | A bulk load of 1 s stayed in some shards' loads for 10 s, and caused nine transfers. | Nodes report the last window, and the controller averages. |
| Follow any change above 30% at once | A machine that paused for 0.4 s in every 2 s caused over 40 transfers in a minute. | Cumulative sums, and a limit for repeated pauses: about 20, of which 6 left the slow machines and 7 returned to the lost zone. |
| Cumulative sums alone, with reports every second | Leaders left a starved machine after 3.7 s, and 5,000 requests failed at 48,000 ops/s. | Reports twice a second from a machine without idle time, and a quarter of the threshold while requests queue: under 2 s. |
| Compare overloaded machines by their served load | Three equal machines at 1.5 times their capacity had 11 transfers in 26 s, because that load collapses at random. | Towards a saturated machine, only leaders for each core count: none. |
| A replica's verdict `slow_disk` on a starved machine | It was caused by the lack of CPU time, and halved the capacity for a minute. | It is ignored there. |

A link's or disk's capacity shows only when it queues. The limit that is learned then replaces the four phases of the quarantine, and keeps their backoff.

## The plan

The objective is the sum of the sixth powers of the utilizations, so one function compares every step, and a plan cannot cycle. The utilization after a zone's loss has a weight of 0.02.
By calculation, a larger weight leaves leaders uneven, because moving one then needs a change of other shards' successors too. Exchanges for a loss are searched only when nothing gains now:
before that, an exchange of two equal shards was accepted merely because it chose their successors anew.

On 30 random clusters of six machines, the highest utilization is within 20% of an exhaustive search's. A plan for 1,000 shards takes 12 to 90 ms on a busy machine, from 3 to 3,000 machines.
With a noise of 10% and no averaging, uneven machines had 175 transfers in a minute. With it, they had 41 in the minute after the first 20 s, 11 in the next, and 4 in the third.

## Results

Bad operations in the [uneven model](uneven-model.md) on 32 cores, with 24 shards and two starved machines. Each figure is one run, in order of time, and the runs did not alternate with those of 0.6.0.
The later ones include the other redesigns of this release, so the gain of each is not separated.

| Build | 48,000 ops/s | 72,000 ops/s |
| --- | --- | --- |
| 0.6.0 | 5,880; 15,437; 16,730 | 45,785; 80,655; 102,227 |
| Leaders and successors, with reports every second and routed reads on starved followers | 43,522 | 25,294 |
| With faster reports, no such reads, and the new admission and pacing | 1,620 | 13,447 |
| With paced appends to a starved follower | 3,535 | 6,000 |

**The target of 0 is missed.** Leaders now leave a starved machine within 2 s, and the time before the outage had at most 126 failures in the last four runs. Most of the others are of the one shard whose two
surviving replicas are both starved. No choice of a leader helps it, and its returning replica catches up through the starved leader for 4 to 11 s. With slow links instead, one run at 48,000 ops/s had
no bad operation until that catch-up, and 2,734 in it. The next step is to move one of such a shard's replicas, or its slots, before a zone fails, and to let a healthy peer serve the catch-up.

Equal machines at 72,000 ops/s had 925 in one run, where 0.6.0 had 0, 36 and 5,629. They fell into the two seconds after the zone's loss, in which no leader was transferred.
A bulk load of two seconds before the traffic still causes up to about ten transfers.

## Scatter

Balancing alone cannot scatter, because triples are perfectly balanced. A move that raises the number of peers may leave two machines uneven by a replica, which balancing returns, and no balancing may lower that number.
So the moves end. Triples of six nodes reach four peers in each zone with 1.6 moves for each shard, where 1 would do. Requiring the gain of an exchange in advance was not built: the controllers keep no plan between rounds.

Scatter has a cost. With 43 machines in a zone, 14% of the pairs of machines share a shard instead of 2.3%. In the uneven model, whose zones have four machines, the two slow ones always share one, and without the third zone one of them must lead it.

## Slots

Shares in proportion to capacity would move data whenever a slow machine changes, and would unbalance the load between large disks that are nearly empty. So a capacity is only a ceiling.
The planner adds the missing capacity to the shard as a fixed weight, and is otherwise unchanged. Merging ranges searched its own undo log for each step, which took seconds beside shards that may receive nothing; it now takes 40 ms.
