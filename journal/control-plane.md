# A control plane whose work does not grow in a fault

Slow controllers received a TLS handshake for every late answer and never recovered, so nodes now keep one stream to each controller, and no timeout closes a connection.

## Problem

With 240 shards on 60 machines, the loss of a zone took the controllers from term 4 to 13. They marked all 480 healthy nodes down, and were
saturated a minute after the zone's return. Their machines had accepted 77,000 to 138,000 connections, but no profile was taken.

## Reproduction

120 shards with TLS ran on seven cores. The three controllers shared one core with 12 busy loops, which left them 0.4 to 0.5 cores together. Their leader's zone was paused
for 40 s, just after a drain was requested. Other work kept the machine's load average at 100 to 350, so times are upper bounds. Each row is one run, and includes the changes above it.

| Build | Terms with a new leader | Healthy nodes marked down; leaders to replace | 16 polled maps are right after | Controllers' cores during the pause; 30 s after it |
| --- | --- | --- | --- | --- |
| 0.4.0 | 3 | 240 of 240; 49 | not in 40 s | 0.41; 0.51, both saturated |
| Late answers, dial budgets, resumption and admission | 5 | 0; 13 | 17 s | 0.43 for 16 s, then 0.10; 0.46 |
| Sessions with deltas | 1 | 0; 0 | 3.0 s | 0.08; 0.04 |
| Failure detection, priority and broadcast | 1 | 0; 0 | 3.7 s | 0.07; 0.04 |
| Bounded pushes, with a partition in place of the pause | 1, and 2 before the fault | 0; 0 | 1.6 s | 0.07; 0.05 |
| The leader names silent controllers; a partition | 1 | 0; 0 | 1.9 s | 0.08; 0.04 |

In 0.4.0, **77 and 81% of the two surviving controllers' CPU time were in `tls.(*Conn).HandshakeContext`**, at 1,600 connects a second. A ping that took 75 ms closed
its connection, and so did a map stream that was 250 ms late. With 96 shards and two busy loops, 0.4.0 did not collapse. In the first two rows the drain did not start.
The two early elections of the fifth row came after the busy loops had started, about when the drain was planned, which dials every node. A leader that gets no processor for 600 ms is still replaced.

The rules for connections end the collapse, but heartbeats over HTTP still saturated the controllers. Sessions give most of the gain.
The four changes of the second row were not measured apart.

## Stub nodes

`go test ./test/scale -run '^$' -bench ControlPlane -benchtime 1x`, on eight cores of the same loaded machine. The figures are cores of the busiest controller, from one run each unless two are given.

| 240 shards | Idle | 10 s after a zone's loss: mean; busiest second | 10 s after its return | Formation, CPU seconds |
| --- | --- | --- | --- | --- |
| Before | 0.11, 0.13 | 0.37, 0.47; 1.18, 1.46 | 0.57, 0.22 | 5.9, 4.1 |
| Connections | 0.11 | 0.44; 1.07 | 0.63 | 6.0 |
| Sessions | 0.07 | 0.30; 0.48 | 0.42 | 3.8 |
| Failure detection and priority | 0.07 | 0.26; 0.44 | 0.37 | 4.6 |
| Broadcast and bounded pushes | 0.06 | 0.24; 0.36 | 0.35 | 3.4 |

With 1,000 shards, neither the earlier code nor the rules for connections alone formed a cluster within 3 minutes. The last three runs, of nearly the same code, gave:

| 1,000 shards | Result |
| --- | --- |
| Formation | 34 to 55 s, and 31 to 48 CPU seconds: ten times those of 240 shards, so not linear |
| Idle | 0.17 to 0.24 cores |
| Zone's loss during a plan: mean; busiest second | 0.84 to 0.96; 1.4 to 1.6 cores, with one election |
| A plan of 600 moves | 10 to 14 CPU seconds, against 1.8 to 2.8 for 216 moves at 240 shards |
| Maps are right after | 28, 22 and 9 s (the last checks one node of each machine). At 240 shards it took 1.0 s. |
| Marks of nodes as down, for 1,000 paused ones | 1,864, 0 and 1,022. In the second run most nodes were late, so the timeout was 30 s. |

The last two rows miss their goals. Each 1,000 stubs had 1.6 to 3 cores and saturated them, so these rows do not separate the product from the machine.

| Other measurements | Before | After |
| --- | --- | --- |
| Wait of a readable socket behind 3,000 woken goroutines on one processor (`BenchmarkReadDuringBurst`, 3 runs) | 191 to 217 ms | 16 to 18 ms |
| Connects a second of each node while all controllers are paused | 3.8 | 0.15 |
| A map names paused leaders without a quorum of controllers, 96 shards | 8.6 s | 1.3 s |
| Warnings for a lost zone of 120 nodes | 121 | 3 |

The election timeout is unchanged. On virtual time every shard writes within 1 s of a pause or partition. The 1.19 s that was once measured on real processes was not examined.

## Controllers with one processor

With 16 cores for the stubs and controllers, 1,000 shards had right maps after 1.7 s, twice, and no healthy node was marked down. So the misses above came from the stubs.
The new leader used 1.4 to 1.8 cores in its busiest second, but only because they were free. Limiting each controller to one processor shows what it needs.

That limit exposed one more loop: 65% of a plan's CPU time was dialing. Each call to a shard searched for its leader, so an answer that was 25 ms late caused a ping on a second connection, and
one that was 100 ms late the same for both followers. The controller was late because of those handshakes. It now calls a leader with a live session directly, and a new
controller waits for that session before it polls an inherited migration. The measured build also took the spare disk space from heartbeats, instead of asking every node. Alone, that saved 9% of a plan (one run each).
It was removed again: the figure was up to 2 s old, and `TestPlanLeavesTheReserveFree` failed.

| Three alternating runs on a quiet machine, one processor for each controller | Before | After |
| --- | --- | --- |
| Maps are right after, s | 4.19, 3.35, 4.13 | 2.86, 2.13, 2.38 |
| A plan of 600 moves, CPU seconds | 12.8, 10.1, 16.0 | 8.9, 7.7, 7.4 |
| Cores in the 10 s after the loss | 0.59, 0.46, 0.54 | 0.44, 0.46, 0.40 |
| Idle cores, which now include the load of followers and other new reports | 0.16, 0.15, 0.18 | 0.19, 0.19, 0.17 |

On a machine with a load average of 30 to 60, the maps took 4.7 and 7.9 s before, and 2.3 to 10.4 s after. The worst run also marked 49 nodes too many as down. The stubs had to wait for processors there.
A plan still dials each node once, so its cost has a term that is linear in the shards.

## Options that were not built

| Option | Reason |
| --- | --- |
| HTTP/2, which cancels a call without closing its connection | It needs negotiation with 0.4.0, and a ping would wait behind a large response. |
| Only the leader pushes the map | It triples the leader's writes, and a node with a failed link still needs a follower. |
| Gossip with random peers | Each node would make about log N handshakes for each burst of elections. In a tree it makes one. |
| Restart every node's timeout whenever the leader is late | On a busy machine the repair delay would never pass. The clock stops instead. |

## What went wrong on the way

- **A second loop ran through the nodes.** With 3,000 stubs short of CPU time, the controllers marked nodes down 12,585 times in 150 s. Every node decoded every mark, fell behind,
  and asked another controller for the same updates. Hence the longer timeouts for flapping nodes and for a late majority, and the check for unread input.
- **A session outlived the check of its cluster ID.** Controllers with empty directories accepted the nodes of the former cluster, and then considered their own state stale.
- **Maps were right only after 2.9 s,** against 1.8 s before. A follower noticed its silent source at its next heartbeat. The leader now names silent controllers.

## The question for separate machines

With a core for every few nodes, are all maps right within 3 s of a zone's loss at 240 and 1,000 shards, with and without controllers? Here the nodes wait for each other's CPU time.
Formation sends every node the whole map, so its total cost remains quadratic, and only separate machines show its duration.
