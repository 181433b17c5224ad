# The node's end of a shard stream

A routed request is a task of the scheduler that runs on the same `batch` type as a direct connection, so both follow one set of rules.

## Options

| Option | Why not |
| --- | --- |
| A `client` without a socket, as forwarded transactions use | It bypasses the scheduler, cannot wait for memory, and carries the state of redirects and libraries that a router must not have. |
| One turn for a stream's whole input | One disk read would delay all clients of the router. That limits a pipelined connection to 8,000 operations a second. |
| A goroutine for each request | Overload would queue in Go's scheduler, in front of Raft, where nothing can refuse it. |
| A second executor in the new package | Admission, the order behind woken clients, the memory lease and statistics would exist twice. |

A stream keeps its socket in the server's `epoll` set, and its goroutine waits for that poller's signal. Workers poll that set every 200 µs, whereas the runtime polls
its own only when a processor is idle.

## Progress

A router extends a deadline while the node reports progress. The first draft reported every started request. One that waits for a lock or a stalled disk would then
outlast its client's timeout, and the client would send it again. Now only computation and committed parts count, and a waiting request is fenced and reported as not executed.

## Blocked commands

A pop that waits on the node with its sequence number would keep all later rows of its router for as long as it blocks. So a wait has no number and no effect: it is a dry
run that ends at the command's first write. Waking every waiter of a key would cost a round trip for each of them at each push, so only the first is woken.
The price is that an element is not reserved between the wakeup and the pop.

## CPU time

The target of 30 µs of the leader's CPU time for an operation is missed. The setting was 1,000 full-size players of the shape `hash` on tmpfs, `--memory 512MiB`, four threads for each node, and a
minimal relay in front of `shardclient` with all reads on the leader. Other work kept the machine's load between 40 and 140, and the relay limited the rate.

| Path | Leader µs for an operation |
| --- | --- |
| Direct, 512 connections | 54, 50 |
| Direct, 64 connections with pipelines of 16 | 37, 37 |
| Routed, first version | 58, 53, 55 |
| Routed, with pooled frames and output buffers, alternating with the row above | 52, 48, 54 |
| Cached `GET` and `SET` of 256 bytes, one run: routed; direct | 22; 29 |

In the profile of the first version the commands themselves take 48%, or 27 µs, so no change of the stream alone reaches the target. Reading the stream and answering take 12%, and the rest of
the service 10%. A direct pipeline is still cheaper, probably because it prefetches the records of 16 commands together and takes one turn for them.

Passing a request's command buffers to the next one before its commit, to keep them in the CPU's cache, gained nothing: 50, 55 and 51 µs against 49, 55 and 53.

## Tracked keys and subscriptions

A dedicated connection to the leader for each such client would have needed no new frames, but a caching client reads from every shard, which is the number of connections that routers exist to avoid.

Registering a key inside its read would tie the registration to a call that has ended, and to one of several attempts. Registering it before the read costs each miss a round trip.
A watch token closes the gap instead: the read returns one, and the registration that follows is refused if the token is no longer valid. Another client of the router
may share that registration only if it joins before its own read, because the token could otherwise be newer than its value.
