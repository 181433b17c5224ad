# The connection loop

## Problem

Unpipelined reads (T5) and writes (T4) spend most of their CPU on one receive, one send and the goroutine
switches around them. Yet a command may wait for a slot lock, a cold read, a hold or a script, and that must
delay no other connection. An idle connection must hold no buffer.

## Designs compared

One shard on six cores, `slotkv bench --workload get|set --keys 50000 --connections 256`, three alternating
2.5 s runs on a 32-core EPYC virtual machine. Thousands of operations a second (CPU µs of all three replicas).
Commit 8e6aa7a has the variants.

| Design | GET | SET |
| --- | --- | --- |
| A goroutine a connection, which waits for its ticket and writes | 151, 195, 196 (32, 27, 27) | 85, 96, 97 (50, 46, 46) |
| The same, but four shared goroutines wait and write | 176, 216, 216 (28, 23, 23) | 92, 103, 107 (47, 43, 42) |
| Own epoll loops, three | 155, 165, 169 (25, 24, 23) | 86, 107, 103 (46, 37, 39) |
| Own epoll loops, four | 187, 198, 204 (25, 24, 23) | 94, 92, 108 (44, 46, 39) |
| Own epoll loops, six | 197, 201, 208 (24, 24, 24) | 95, 96, 110 (43, 44, 39) |

The epoll loops were a best case: they ignored that one held command stalls the whole loop. They still did not
beat shared writers, so there was no reason to make the shard non-blocking. In a profile of the leader, `sendto`
is 39% (on loopback it includes delivery and waking the client), `recvmsg` 8%, the scheduler 8% and the command
17%. No loop changes the first two.

**Chosen:** a goroutine a connection, and shared writers once eight connections are waiting. A writer never
waits for a client or a leader; it hands the connection back. The finished version gained less than the
prototype, and the ranges overlap (later code, one batch in flight, 3 s runs):

| | GET | SET |
| --- | --- | --- |
| writers off | 195, 207, 239 | 121, 124, 128 |
| writers on | 213, 238, 236 | 119, 123, 134 |

So the gain is up to 10% on reads and nothing on writes. The writers stay because the routing storm needs the
same mechanism; see `routing-storm.md`.

## Built in from the start, not measured separately

- The whole life of a connection runs inside one `RawConn.Read`. Each new call discards the poller's readiness,
  which forces a read that fails with `EAGAIN` before every wait.
- A short read does not prove that the socket is drained: an end of file that arrived with the data would
  never be announced again. `TCP_INQ` reports both in the same call (`TestHalfClosedClientGetsRepliesAndEndOfFile`).
- Pushes and timeouts wake the goroutine through a read deadline in the past. There is no second goroutine,
  and an invalidation cannot overtake the reply that it invalidates.
- TLS runs on the same non-blocking socket, because `tls.Conn` resumes after a temporary read error.

## Cost of TLS

Same setting, mutual TLS between processes and TLS for clients, without shared writers.

| Workload | Plaintext | TLS |
| --- | --- | --- |
| players | 81, 87, 94 | 68, 81, 88 |
| GET | 186, 213, 203 | 145, 182, 168 |
| SET, pipeline 16 | 310, 391, 400 | 297, 371, 324 |

## What stock clients taught

- **`MOVED` as the reply of `EXEC` breaks valkey-go.** It resent only `EXEC` and got `EXEC without MULTI`, in
  the first run with cutovers. Valkey rarely gives that reply, but a hold makes it the usual one. If the last
  `QUEUED` is still unsent, it now becomes the `MOVED`, and `EXEC` gets `EXECABORT`.
- **A watched `EXEC` is never redirected.** A client that resends the transaction to the new owner drops the
  `WATCH` silently. Null means "not executed" too, and makes the application start over.
- **A client may write a whole pipeline before it reads.** Plain backpressure deadlocks with it, so a blocked
  write reads ahead into a bounded backlog.
- **A budget that only refuses is never exceeded.** The first version disconnected stalled readers when client
  memory was over its limit, which reservations prevent; they could have kept it full for a minute. The
  threshold is now half of the limit.

## Reply groups replace the shared writers

The shared writers took each connection from a channel, and all of them, with eight connections that waited for
themselves, woke at every commit. Now the first connection of a batch waits alone, and starts one more writer for
every 16 further connections, up to two thirds of the processors. [go-scheduler.md](go-scheduler.md) has the figures.
