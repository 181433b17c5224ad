# Running requests to completion, and one admission rule

## Problem

At 6,250 ops/s an operation costs three nodes and a router 480 µs of CPU time against a roofline of 80, mostly for 9.4 context switches: Go wakes an idle
thread whenever one goroutine makes another runnable. Nine mechanisms guess at a client's timeout, a request's cost, or a queue in another process.
Both problems live in the same files, so they have one design.

## Event loops on the stock runtime

**No goroutine wakes another on the path of a request.** The runtime's poller wakes one goroutine for an event, and that goroutine does all the work that follows from it.

| Event | What its goroutine does |
| --- | --- |
| A router's client or stream has input | It parses, routes and completes, and writes each touched socket once at the end of the round. |
| A node's client or stream has input, or a table read completes | The loop queues the requests, runs them, proposes their batch, and writes the replies that need no commit. |
| A quorum has acknowledged a batch | The Raft connection's reader applies it and writes its replies. |

Raft's sockets and timers stay outside the loop of requests, so that no request can delay a heartbeat.

A request runs on a coroutine (`iter.Pull`), whose switch involves no scheduler. A table read that misses the page cache parks the coroutine until its completion. A long command
parks it after each millisecond, and reenters the queue. Before any other wait, such as for a lock or a cutover, the request hands the loop to another goroutine.
Further loops start while the backlog is worth more than a wakeup.

Package `base/eventloop` serves both processes. Its `Waiter` parks a loop in the runtime's poller with one wakeup for each wait, and only its timer needs a patch in the simulator.
Its `RoundInterval` is 0 with idle cores, and rises to 1 ms on a busy machine. A loop whose last round had several requests sleeps until that interval has passed.
On a node the interval is at most the time in which 10 commands run, because a larger batch saves little and delays clients that wait for their replies.

## The contract between routers and nodes

`shardclient/wire` defines the fields.

**Remaining time.** `Request.Timeout` is the time within which the request must start: what remains until the router's deadline, less the time for a commit and a fence.
A node waits that long in a burst, and never starts a request later. It drops a queued request that is cancelled, or whose stream has closed.

**Refusal.** A request that a node refuses as overload was not executed, and its reply carries credit like any other. The router treats it like a call without credit:
it sends the call again if its client can wait, and otherwise passes the refusal on.

**Queueing delay.** Each final reply, also that of a ping, carries the node's recent wait for a turn. Routers choose the replica for a read by it.
The reply also says whether the node's cores are busy. With three nodes on two cores, reads on followers only take time from the leader.

**Credit** is a limit on open calls, and each final reply replaces it. It lapses after a second, so a router that sends three requests a second needs no message to obtain or return it.
A stream without an open call may always send one. So 2,000 routers put at most 2,000 requests into an overloaded queue, which is 80 ms of work at 25,000 ops/s.

| Credit | The node sets it | The router |
| --- | --- | --- |
| Requests | only under overload, so that its queue stays near its target delay | keeps further calls, and serves their slots in turn, so that a hot slot delays no other |
| Bytes | always: what the stream has delivered in the last 100 ms plus the node's own latency, within the stream's share of memory | keeps further calls. A full link then holds about 100 ms of each stream's data, and an idle link doubles the credit in each round trip. |
| A tag's requests | in the replies to a tag whose own backlog delays it | keeps that tag's further calls, which do not count against the credit in requests |

A router that keeps a call stops reading its pipeline, or refuses the call by its rule for the client's library. Fences, pings, waits and subscriptions need no credit.

**One frame for a shard.** `ModeShardPipeline` holds a connection's commands for any slots of one shard, under one sequence number. As in any pipeline, the reply has a prefix of the results,
and its status concerns the next command. After a redirect, the router routes each remaining command again. Stored results are indexed by router and sequence number, so fences need no change.

**Upgrades.** A decoder skips unknown fields. A router of 0.6.0 ignores credit and keeps its congestion window, and the node's queue refuses its excess.
A node of 0.6.0 sends no credit and no delay, so a router limits only the bytes of such a stream, to `InitialByteCredit`. A node announces `ModeShardPipeline` in its `ShardState`
from cluster version 7 on, when no replica of its shard can lack it. Until then routers send one frame for each slot.

## The node's queue

One queue holds the requests of routers and of direct connections, fair by slot and then by tag, and charged with measured run time. It refuses a request whose time has run out.
A direct connection declares no timeout, and gets 400 ms. [The design page](../docs/design/architecture.md#the-scheduler) has all rules.

**Burst or overload.** CoDel calls a queue standing if its delay stays high for an interval. The backlog of a failover at 70% of the capacity does that for over two seconds, and must be served.
It shrinks, however. So an overload is a queue that has stood for a second and has not become shorter. Only then do routers get a credit in requests, and the wait limit falls to 400 ms.
A limit of 200 ms refused a closed loop of 1,024 connections behind routers of 0.6.0, 6,364 times in 8 s.

**The credit** is the stream's open calls, times the ratio of 50 ms to the time that the queue needs at the measured rate of service, plus one. The delay of the requests that have just started would lag by a whole queue.
In `load_test.go`, 1, 60 and 2,000 routers at 1.5 and 5 times the capacity get over 95% of it, and the node refuses under 1% of the excess itself.

**Long commands.** Nothing tells a long command from a short one before it has run. So each gets one slice, and then waits for admission with its locks, or is rolled back. That needs no table of scripts,
and covers different scripts and other commands. A refused one has wasted a millisecond, and first slices get at most half of the time.
Behind 16 waiting commands it is rolled back before it waits, and runs again once admitted. Otherwise 500 waiting scripts, at 256 KiB each, exhausted the memory for clients.

**A move on a full core.** Without any rule, direct writes of an open loop at 80% of one core took 4.6 and 3.6 s during a move. Slowing the copy cannot help, because the destination applies each write again.
The leader's queueing delay shows that state: it rose from under 1 ms to between 10 and 60. So 50 lines compare the delay with that before the move, in place of the [estimate](client-queue.md) of 270 lines.
The longest write then took 225 and 672 ms on a busy machine, and 1.8 s in a run that was already 0.8 s behind before the move. A factor of 4 over the mean delay missed a source at 90%.

## Results

Each figure is one run of 4 to 10 s with full-size data, on an otherwise idle virtual machine. Such runs differ by a third, probably with the backlog of compactions, so a row shows several pairs.
One more pair for C2, on a disturbed host, gave 8,297 to 9,827 and 12,490 to 13,608.
CPU time is in µs for each operation.

| Target | 0.6.0 | Now | Result |
| --- | --- | --- | --- |
| C1: CPU time at 6,250 ops/s on two cores | 350, with 8.4 context switches | 279 and 272, with 3.4 and 3.8 | Missed: the target is 160. The router's part halved. The nodes' did not change. |
| C2: three nodes on two cores, ops/s | 17,094; 14,465; 14,507; 10,274; 13,032 | 23,700; 15,971; 14,461; 13,589; 15,706 | Missed. Only the first pair, with routers of 0.6.0 that read from the leader only, reaches 20,000. The last pair has a lower threshold for a further loop. p99 fell by 40 to 50%. |
| C3: four cores for each node, ops/s | 57,412; 50,808 | 40,261 (under `perf`); 45,690 | Missed, and a regression. Fewer reads reach followers. Direct connections reach the same rate as before. |
| C4: idle cores at 6,250 ops/s | p50 2.5 ms, nodes 275 µs | p50 1.6 ms, nodes 368 µs | Missed. The pacer's removal trades CPU time for latency. |
| S5: goodput at 1.5 and 5 times the capacity | not run | 99% on a hot tag, 89 and 91% on a shard | p99 is under 100 ms again after 0.5 s. |
| Cached data, three nodes on six cores, direct: 50 pipelines of 16 `SET`s, of 16 `GET`s; 256 connections of purchases | 424,000 and 488,000; 761,000 and 713,000; 130,000 and 105,000 | 391,000 and 405,000; 556,000 and 572,000; 94,000 and 90,000 | A regression of 8 to 28%, whose cause is not known. |

At low load, a quarter of the leader's time is Go's scheduler, and half of a follower's is its log and its Raft connection. Those goroutines are what remains to be merged.

## Options that were not chosen

| Option | Reason |
| --- | --- |
| A loop that blocks in `epoll_wait` and keeps its Go processor | It stops a process with one processor, and the simulator. |
| Raft's sockets in the loop of requests | A paced leader has only 1,500 Raft events a second. Heartbeats would depend on every request's time slice. |
| Asynchronous writes of the log | A write updates the file's time, which can wait for the journal of a stalled disk, also under `RWF_NOWAIT`. So it needs a kernel thread of `io_uring`, which has the wakeups of today's goroutine. By count that saves 2 of about 20 context switches of a commit. It was not built. |
| Sending the second follower its entries in bulk | It would save a third of the syncs, but the quorum would lose the faster of two followers on the uneven machines that need it most. It was not built. |
| Only direct reads | The page cache would stay empty after a restart. With one buffered miss in eight, it fills that much more slowly than before. |
| Restarting a request after a miss | A purchase would run its Lua two or three times. |
| Credit as tokens that a router spends | 2,000 mostly idle routers would hoard them, or ask before each request. |
| A rate or probability for each hot tag | The node would have to count the routers, and a pipeline that waits for its replies would be refused needlessly. |
