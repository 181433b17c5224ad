# Distributing the map

## Problem

Every node must have a change within 100 ms, at 720 nodes and with room for 3,000. A node's idle cost must not
grow with the cluster. Nodes must route without any controller.

## Design

Each command that changes the map yields one delta, encoded once and written to every watcher's stream by
whichever controller replica it watches. I did not build long polling: it costs an HTTP request per node and
change, and the heartbeats below show about 0.2 ms for each of those. Per-slot load is pulled when a plan or
`slotkv top` needs it, so heartbeats have constant size.

## Scaling curve

32 cores; `BenchmarkMapPropagation` and `BenchmarkLocalCluster` in `test/control`, 20 changes each, at 6048b0c.

| Nodes | Simulated: median, maximum | Controller leader, idle | Real processes: median, maximum | Node, idle |
| --- | --- | --- | --- | --- |
| 9 | 2.0, 3.7 ms | 1.1%, 46 MB | 2.5, 7.5 ms | 0.77%, 50 MB |
| 72 | 2.8, 4.6 ms | 4.0%, 48 MB | 6.3, 7.3 ms | 0.62%, 47 MB |
| 720 | 4.9, 20 ms | 19%, 79 MB | 49, 68 ms and 99, 123 ms | 0.59% and 0.60%, 52 MB |
| 3,000 | 15, 95 ms | 62%, 184 MB | | |

The real-process figure includes 720 pollers on the same cores, so it is an upper bound. A node's cost is flat.
What grows is the controller leader's heartbeat handling. These runs had one heartbeat a second from every node;
followers now send one every 2 s, which removes a third of them.

## What went wrong on the way

- **78 ms at 72 watchers.** The Raft driver withholds the message that only announces a commit, so controller
  followers, which serve two thirds of the nodes, applied a change at the next heartbeat. With
  `AnnouncesCommits` for the controller's group it is 2.8 ms.
- **Keepalives every second** told a node that its controller was alive, but not that it was current. The
  version in the heartbeat reply tells both, so keepalives went to 10 s, and one wakeup a second with them.
- **Probes without a controller** first returned only the slots that a shard still owned. A third shard with an
  old map then redirected to the former owner for ever. A probe now also asks who owns the slots that the
  prober attributes to that shard.
- **`CLUSTER SLOTS` for 4,096 ranges** (1 MB) took 8.8 ms to encode, mostly in growing the buffer. Allocated
  once it takes 2.2 ms, and 0.8 ms for 240 ranges.
- **A restarting node** published its unchanged record, which is quadratic when a whole cluster restarts.
- **A new controller leader** reported every shard as not serving until their heartbeats came. It now waits for
  them, at most 2 s.

## The idle target is missed

The target is 40 MB and 0.5% of a core. The first 720-node run, on busier cores, had 1.2%. `strace` showed only
wakeups: ten Raft heartbeats and ten ticks a second, and about five timers, each with several futex and epoll
calls. Halving the Raft wakeups and removing the agent's timers led to the 0.6% above, though the machines differ
too. `GOMAXPROCS` is not the lever that I expected: with 14, 2 and 1 an idle node took 0.73 to 0.88%, 0.92 to
0.97% and 0.73 to 0.77% in two rounds, and the CPU per operation did not fall.

Resident size was 35 to 40 MB on the development machine and 47 to 52 MB above. On the former only 8 to 11 MB of
it was private; the rest is the 60 MB executable, mapped by all processes. Unmapping those pages after start-up
would lower the figure and save no memory, so I did not do it.

## Measurements with commands

From one virtual machine with 32 AMD EPYC cores, which also ran the load generator.

**Many nodes on one machine**, idle: `go test ./test/control -run '^$' -bench LocalCluster -benchtime 20x`.
The 240-shard row has two runs. No run had an election once it was ready.

| Shards | Start | CPU per node, mean | Resident per node, mean | Cutover until every node serves the new map: median, maximum |
| --- | --- | --- | --- | --- |
| 3 | 0.2 s | 0.77% | 50 MB | 2.5 ms, 7.5 ms |
| 24 | 0.6 s | 0.62% | 47 MB | 6.3 ms, 7.3 ms |
| 240 | 8.4 and 11.3 s | 0.59 and 0.60% | 52 MB | 49 and 99 ms, 68 and 123 ms |

Most of the resident size is the executable, which all processes share: a node's private memory was 8 to 11 MB
in other runs. The last column includes polling all nodes from the same machine.

**The controller with simulated nodes**: `go test ./test/control -run '^$' -bench MapPropagation -benchtime 20x`.
The CPU figures in both tables were taken with a heartbeat every second from followers too.

| Nodes | Change until the last watcher has it: median, maximum | Leader's idle CPU | Leader's resident size |
| --- | --- | --- | --- |
| 9 | 2.0 ms, 3.7 ms | 1% | 46 MB |
| 72 | 2.8 ms, 4.6 ms | 4% | 48 MB |
| 720 | 4.9 ms, 20 ms | 19% | 79 MB |
| 3,000 | 15 ms, 95 ms | 62% | 184 MB |
