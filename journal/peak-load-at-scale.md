# The peak load through routers on separate machines

## Questions

One machine holds about 12,000 operations a second on 120 shards, and its zone tests measure its shortage of CPU time. [The first runs on separate machines](zone-loss-at-scale.md) had 56,000.

1. What do a node, a router and a client cost at the user's 6,250 operations a second for each shard, with TLS and tunnels? Does a zone's loss and return at that load cause bad operations?
   The smallest cluster that answers this is a tenth of the final one: 24 shards on 12 machines of 8 cores, and 9 client machines.
2. Is the restart of a killed zone bad by itself, or only on one machine? Do the changes since e90286d8 remove the failures of the partition? This needs the 60 machines of the earlier runs.
3. Do 240 shards hold 1.5 million operations a second through routers, with full-size slots on migrating shards, through a zone's loss and return?
4. Do 480 shards work, with 200,000 client connections that reconnect within a minute?
5. The limit of the client queue now refuses routed writes too. Does it do so during a zone's loss at the peak load? The cluster of question 1 answers that.

## Setting

Machines had 8 cores, with six nodes each (`--memory 2GiB`) or with one router and its clients. All connections used TLS. Traffic went through tunnels whose process takes up to one core of each machine.
The median machine lost 5 to 15% of its CPU time to steal, and the worst three 45 to 68%. The zone of the controllers' leader failed for 40 s, a few seconds after a drain had started.

Three loads ran together, each with its answers checked, 2% trades and a read-back:

| Load | Share | Scaled down |
| --- | --- | --- |
| The benchmark's own client, without bursts | 97% | 20,000 small players for each client machine, on 24 shards, so that a router batches. It retries refusals, and its connections carry the requests of several shards in one pipeline. |
| go-redis on default options | 400 ops/s on each client machine, over all slots | 100,000 small players |
| Full-size players | 500 ops/s for each shard that has them | one or two slots on each drained shard |

No archive ran. Nodes took 150 to 190 µs for an operation, a router 105 to 115 and the client 90. The first trial saturated its client machines, because `--connections` counts for each shard and exhausted their ports.

## A tenth of the cluster: 24 shards, 150,000 operations a second

| Commit | Fault | go-redis: bad of all | Other loads: failed; over 2 s; throttled | Cause |
| --- | --- | --- | --- | --- |
| ca1d9ba3 | cut off | 2,806 of 324,000 | 358; 13,280; 0 of 13 million | Most failures were on two shards whose new leader had 50% steal. 2,684 slow operations were on one client machine with 60%. |
| With the limit of the client queue applied to routed writes (d1b998c5) | power loss | 1 of 400,000 | 0; 0; 610 of 15 million | The limit took the burst after the fault for a shortage of CPU time. Routed writes are exempt again. |

On a machine with spare CPU time, a new leader works off the backlog of a pause in 120 ms.

## 240 shards, 1.5 million operations a second

120 machines of nodes and 100 of clients. Each run held the rate before its fault. **The target is missed: shards on starved machines lost their quorum.**

| Run | Code | Fault | Result |
| --- | --- | --- | --- |
| 1 | 9f073471 | cut off | 12 shards on two triples of machines had no leader for over a minute, one triple already before the fault. The read-back did not end in time, and ending it lost the reports. |
| 2 | 9f073471 | power loss | About 30 shards had no leader, **also after the load had ended**. go-redis: 358,841 failed and 9,912 slow, beside 3.1 million answered. The main load: 18 million failed and 71 million slow. No answer was wrong, but most read-backs were incomplete. |
| 3 | with the routers' limit | cut off | Shards on about six triples lost their quorum repeatedly, and the clients had not finished 30 s after their load. |
| 4 | with both limits | cut off | Shards on three triples lost their quorum repeatedly. After the load all shards had a leader, and every client finished within a minute. |

The reports of runs 3 and 4 exceeded the size that could be fetched, and I deleted them before I had noticed. Those rows come from the nodes' logs, so **no count of bad operations shows what the limits gain at this size**.
The controllers had one election in each run. The polled maps were right 6 to 8 s after the cut in runs 1, 3 and 4, except on the starved machines, which misses 3 s. One examined map of run 4 had 75 of its 79 new leaders after about 2 s. The rest was not traced.

### Why the outage sustained itself

A machine with 60% steal cannot carry two more leaders. Its tunnel queued packets for seconds, heartbeats among them, and its shards lost their quorum. From then on their load grew:

| Source | Growth | Limit |
| --- | --- | --- |
| A router repeated each waiting call, and the fence of each abandoned write, every 160 ms | One router had sent 1.4 million fences and followed 1.9 million redirects for 3.9 million commands. | After a denial by the leader, one call in 40 ms goes to it. |
| Each prepared part of a trade asked its decider every 25 ms to 1 s, often on a new TLS connection | A machine without client traffic still used five cores. This source is inferred from the code, and was not profiled. | After their first round, a node's steps for one shard take turns. |

Killing the old routers of run 2 brought back all but six shards within seconds. `cluster up` had meanwhile [stopped the returned zone](bugs/operation/cluster-up-stopped-a-returned-zone.md).

Not built: a separate path or priority for heartbeats, which a queue outside the process ignores; and fewer shared machines for the shards of one machine. All six shards of a machine had the same two peers,
so one starved survivor affected them all, and one machine could win all their elections.

## 480 shards

The same machines with 12 nodes each (`--memory 1GiB`) and both limits, without a fault or full-size players. The cluster formed in 15 s.

| Offered, million ops/s | Seconds | p50; p99 of the median client, ms | Failed | Over 2 s | Longest write, s |
| --- | --- | --- | --- | --- | --- |
| 1.0, directly after the start | 25 | 23; 229 | 28 | 1,470 | 5.2 |
| 1.5 | 10 | 22; 90 | 0 | 0 | 1.6 |
| 2.0, in bursts of four | 8 | 30; 106 | 0 | 515, on one client machine | 1.2 |

No answer was wrong. Only the first row had go-redis and a read-back. No higher rate was tried. Six of the 100 go-redis clients did not start, because one starved machine did not answer their `SCRIPT LOAD`.

In the first row **200,000 further connections closed and reconnected within about 8 s**, each with TLS, a login and one request, and none failed. A router's 2,000 took 0.7 to 5 s, with a median of 1.5 s. The failures of that row preceded it.

## After the review of both limits

Two questions remain, and the budget allows one small cluster for each. Do the runs at 56,000 operations a second reach no bad operation, now that the probes wait?
What do clients see at the peak load with both limits, on a third of the machines?

**78 shards at 488,000 operations a second**, on 39 machines with 33 of clients, at e34f723d. A zone was cut off for 40 s while eight shards with two full-size slots each were drained.

| Load | Operations | Failed | Over 2 s | Longest write, s |
| --- | --- | --- | --- | --- |
| go-redis | 1.2 million | 7 | 0 | 1.9 |
| The benchmark's client | 42.4 million | 29 | 148 | 2.5 |
| Full-size players | 360,000 | 0 | 0 | 1.5 |

All failures came within 2 s of the cut. No answer was wrong, every record was read back, and the maps were right after 1.7 s.
The worst surviving machine had 50% steal, and no surviving leader lost its quorum, so **this run does not show the effect of the limits either**. Only their tests on virtual time do.
The runs at 56,000 operations a second are in [the other entry](zone-loss-at-scale.md#with-1485dc26-on-separate-machines). All clusters of this entry took about 890 core-hours.
