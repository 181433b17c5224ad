# Where the time of the main job goes

## Question

With 240 shards at 1.5 million operations a second through routers, which resource limits the load, a rebalance and the read-back, and why are the last machines last?
One machine cannot answer that: it holds about 15,000 operations a second with that many shards ([many-nodes](many-nodes.md)).

## Method

One run of 615a4925 on 188 virtual machines of 8 AMD EPYC cores, with TLS and round trips of 2 ms or more. Their traffic passes through tunnels that use their own cores, and their hosts are shared.
128 machines held six nodes each, with `--memory 2GiB`. Each of the other 60 ran a router and one client, with its own range of slots:

```sh
slotkv bench --workload full-size --slots 0-16383 --players 816000 --clients 60 --client-index $I --reuse \
  --rate 1500000 --load-rate 0 --connections 512 --start-at $T --duration 150s --tolerate-faults --json
```

At 45 s came `slotkv shard add --count 16` and `slotkv rebalance --by slots`. At 130 s all six nodes of one machine were killed for 10 s.
Every machine sampled `/proc/stat`, its processes, disk and link each second, and its nodes' metrics every 5 s.

**The shards and the rate are the brief's, but the data is 245 GB and not 12 TB**, which these disks cannot hold. It fits in the page cache.
The files of the first client's machine were lost, with the list of migrations. So the requests are those of 59 clients, and the rebalance's times are estimates:
the second in which a machine had received 97% of the bytes above its usual rate, for the 45 machines that got over 400 MB.

## The table

Times are from the phase's start. The shares are of the nodes' machines' cores, up to the 90%. Sending is the tunnels and the kernel's time outside any process of slotkv. Stolen is what the hosts withheld.

| Phase | Limit | Half | 90% | Last | Computing | Sending | On disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Formation | under 1 s | 9.4 s | 10.4 s | 13.7 s | 4% | 4% | 0% | 86% | 5% | Slower machines: the last two had 47 and 33% stolen. |
| Load | 37 s | 53 s | 75 s | 82 s | 32% | 10% | 2% | 47% | 9% | Slower machines: the last five clients had 40 to 59% stolen, against a mean of 11%. |
| Rebalance of 15 GB under traffic | 8 s | 20 s | 29 s | 37 s | 37% | 15% | 5% | 37% | 6% | Waiting for others: the last four had at most 5% stolen, and a third of their cores idle. |
| Read-back | 17 s | 20 s | 23 s | 42 s | 23% | 10% | 1% | 62% | 5% | A slower machine: the last client had 62% stolen. |
| One of 221 million requests | 5 ms | 15 ms | 36 ms | 99%: 224 ms; last: 16 s | 34% | 14% | 5% | 40% | 8% | Slower machines, and the fault below. |

The limits use the best rates that the median machine showed for 5 s, 308 MB/s to its disk and 115 MB/s on its link, so the hardware's own limits may be lower.

- **Formation:** a few round trips and syncs for each of two elections.
- **Load:** three replicas write 245 GB twice, to the log and to a table, on 128 disks.
- **Rebalance:** each new replica receives 0.96 GB on its link.
- **Read-back:** 245 GB leave 128 links.
- **A write:** a round trip to the leader, one to a follower, and a sync of 0.9 ms.

**What requests wait for.** A command spent a mean of 7.1 ms in its node. A batch took 3.9 ms to commit, of which the sync was 0.9 ms. The rest of the median is in the router, the client and the tunnels, which were not measured apart.
An operation cost 213 µs of CPU time in the nodes, 77 µs in a router and 69 µs in a client. The disks were busy for half of the time. What the idle cores of the formation and the rebalance waited for was not measured.
In a rehearsal with 12 shards, each new shard received two migrations of 200 MB at a time, which took 8 to 14 s each, so the transfers' pacing is the likely limit.

## Results

No answer was wrong. `verify` found 95 million keys, each slot with one owner, and all replicas equal. The killed machine cost no operation.

**A starved router collapsed.** One client's machine had 67% of its time stolen for 25 s. Its router fell from 25,000 to 2,000 operations a second, and recovered 40 s after it began to fail.
It had all 204,169 failures, 113,009 of them `UNKNOWNOUTCOME`, and the nodes served 170,000 fences meanwhile. Two other clients had a write of just over 2 s.

**Leaders changed 265 times in 150 s.** The new shards, the killed machine and the spreading of leaders explain some. 32 came in the 35 s before any of those.

## What stands in the way

The median load and read-back are within twice their limits, and their tails are slow machines of the clients. The rebalance and a single request take three to five times theirs, on machines that are a third idle.
So the next gains are in coordination: the pacing of transfers, and the queues between a client and its commit. No speed work has followed, because bugs come first.
