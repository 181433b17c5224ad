# The router's deadline rule, credit and event loop

## Problem

Release 0.6.0 had three timers for a pipeline, a congestion window and an order of uploads. Each guessed at a fact that nobody had told the router: a client's timeout, or a node's queue.
They refused healthy pipelines below 1,000 commands a second, and gave the healthy shards of a shared connection a median of 1.5 s during another shard's outage.
[The joint design](run-to-completion-and-admission.md) has the contract with the nodes. This entry has the router's decisions.

## Deadlines

**The rule** is that a connection's oldest request is answered within one timeout of its arrival or of the previous reply.

| Option | Result |
| --- | --- |
| One deadline for all calls of a connection, which each reply moves | Not built. When the oldest request times out, the batches of healthy shards would be fenced with it. |
| No deadline until a request is the oldest | Not built. Requests on several stalled slots would each cost a timeout, one after another. |
| **A fixed deadline for each batch.** One that expires behind the connection's other work is sent again. | Chosen. No call changes its deadline, and a fault costs the batches in flight one timeout together. |

**Two goals conflict for an unmodified go-redis.** No healthy pipeline may be refused, and no duplicate may return that 0.6.0 prevented. But 0.6.0 prevented the duplicate of a slow, healthy pipeline of over 5 s only by refusing it.
A duplicate loses money, and a refusal does not. So a go-redis pipeline counts as delayed where 0.6.0 refused it: once a command has waited for a whole timeout. It is then refused from 4 s on instead of 1.8 s, and never with a declared timeout.
An independent test then got duplicates from 8 pipelines of 16,000 scripts, whose refusals lasted from 4 s to 5.7 s. A long and slow queue is now refused from 2.5 s on, and without a call to the shard's client.
A batch of several slots also hid the wait that 0.6.0 had seen at the node, so such a command counts as delayed after 450 ms.
A client without a name gets the plain rule. If it is an old go-redis, its slow pipeline of over 3 s applies twice, and the changelog says so.

redis-py has a timeout for each write too. 0.6.0 protected it by refusing pipelines with unread input. The router now reads ahead instead.

**The arrival in the kernel** comes from `TCP_INFO`, and only if the previous poll is over 20 ms old. `SO_TIMESTAMP` would need no further system call, but it uses the wall clock, so a step of that clock would refuse requests.

**Failed at first:**

- A declared timeout allowed no extension at all. The last write of a pipeline then had no time for its fence, and got `UNKNOWNOUTCOME`. Half of the margin before the client's timeout now belongs to the fence.
- Batches of 1,024 commands. An idle node runs a batch in one turn, so scripts of 0.2 ms held back all replies for a quarter of the timeout, and a healthy go-redis pipeline was refused. A batch now grows beyond 128 only while it is fast.

## Credit

**The order of waiting calls.** Callers that give up after 250 ms see no result from a queue that serves the oldest first, even if it drops their calls. Newest first starves a closed loop that would otherwise see no error.
So only evidence changes the order: each cancelled or expired call lets four new ones go first. With a fake node, that keeps over 90% of the goodput at 1.5 and 5 times the capacity.

**Bytes.** One account for all sizes would put a write of 100 KB behind one of 50 MB. Each factor of 4 has its own, so uploads of one size go one after another, and no order of chunks is needed.
Of 16 uploads that exceed their link, at least 9 succeed, where the test of 0.6.0 required 6. An upload beside twelve writers of single frames now succeeds, because uploads get half of each write.

At first, an upload that is long by itself was refused while it waited for others of its size, although 0.6.0 had served it. It now waits while the stream advances.

## Batches of several slots

A node ends a batch after a large result, so one batch for 40 reads of 70 KB would take 40 round trips. A connection therefore limits its batches to the commands that the last one completed, and doubles that limit after a full one.
At first it did so after the end of a turn too. 300 slow scripts then became 300 batches, and the oldest expired behind the others. A connection now has about 32 batches for a shard at most.
The remainders of two batches also formed the next ones in the order of their results, which could put the oldest command behind 90 others. Ready slots are now sorted by age.
A timeout of a batch may be due to one locked slot. Its other slots are sent again alone, which costs a stalled shard with a leader a second timeout.

## Overload of a router

Failing `/readyz` on all routers at once would be an outage. The router's own CPU time cannot tell a starved machine from a quota that all routers have. So the leader of slot 0, to which all have a stream, counts the overloaded ones.
A router without a balancer closes no connection, because its clients could only return to it.

## Messages of scripts

The node that runs a script now has its messages forwarded, and the router's 332 lines for holding replies are gone. A note of the slot and ID is enough, because slot 0 reads the outbox itself.
The ID of a rolled-back message can be used again, so only IDs that the sweeper has read are confirmed.
The first rule for a backlog counted a request that hung in an outage of slot 0, and refused scripts then.

## Measurements

`test/routerload/measure_rates.py` ran three times on a quiet machine of 32 cores, alternating with 0.6.0. The ranges cover the runs.

| Load | Routed rate over direct, 0.6.0 | Now | Router's CPU time for a command, 0.6.0 | Now |
| --- | --- | --- | --- | --- |
| `SET`, one connection, pipelines of 1,000 | 0.51 to 0.56 | 0.62 to 0.68 | 7 to 10 µs for all pipelines | 1.4 to 3.8 µs |
| `GET`, the same | 0.45 to 0.47 | 0.66 to 0.73 | | |
| `SET`, 50 connections, pipelines of 16 | 0.31 to 0.35 | 0.57 to 0.60 | | |
| `GET`, the same | 0.34 to 0.35 | 0.61 to 0.64 | | |
| `GET`, 500 connections | | about 1 | 35 to 39 µs | 20 to 23 µs |
| purchases, 25,000 a second | | | 41 to 42 µs | 24 to 25 µs |

**The goal of 0.8 is missed.** The ratios also gain from direct rates that were about a fifth lower than those of 0.6.0 at the time. With 50 connections, the routed rate itself rose from about 160,000 to 210,000 for `SET`, and from 230,000 to 360,000 for `GET`.
