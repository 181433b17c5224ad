# Resolving a routed write in doubt

A router never repeats a sequence number: it fences the attempt at the shard that received it, and sends what remains under a new number.

## Problem

A prototype of the router retried each batch with the same number after a fixed 550 ms. The shard then has to recognize a retry
before every other check, because a redirect, an overload refusal or a null `EXEC` for the retry says nothing about the first attempt.

## Options

| Option | Commits after a failover | Why not |
| --- | --- | --- |
| Resend with the same number, as in RIFL | 1 | A retry that is refused, or that writes nothing, such as a failing `SETNX`, stores no row. The first attempt may still sit in a paused node's socket, and apply later. So each such retry needs a fence anyway, and the node has two paths. A large value is sent twice. |
| Bind an attempt to a term | 1 | It covers a failover, but not a broken connection to the same leader. |
| **Fence, then resend** | 2 | Chosen. The deadline, a cancellation, a lost stream and a new leader are one case. |

Only the last was built. Its second commit is small against an election. These are the longest calls of 32 writers on two shards of real
processes, in one run on a machine with a load average of 47 (`go test ./test/shardstreams -v -real-time`, which now has 16 writers):

| Fault | Longest call |
| --- | --- |
| none | 31 ms |
| cutover | 19 ms |
| stopped; killed leader | 45; 85 ms |
| paused; isolated leader | 610; 613 ms |
| both leaders paused during a migration | 646 ms |
| paused leader, with all controllers killed | 660 ms |

## Details that the first sketch lacked

- **Reads before a write.** In `GET k; SET k`, a repeated `GET` would see the `SET`. So a write stores the earlier results of its request too.
- **Eviction.** A shard cannot tell a router that it has evicted from one that it has never seen, and the second is common: the first attempt went to a
  leader that was already cut off. Registering each router would cost a commit before its first write to each shard, two million in the largest cluster.
  Instead an attempt carries a log position from before it was sent, and the shard keeps the highest position that an eviction may have affected.
- **Blocking commands** would keep the lowest unresolved number low for hours, and with it every later row. So a wait has no number and no effect, and the pop follows it.
- **An abandoned write** holds back only its own connection and slot. Holding the whole slot would also order a reconnected client, but one long
  script would then stop every other client of the slot. The hold lasts even if the slot has moved, because it may move back.

`spec/retry.pml` has 2.5 million states. Each of its 12 variants without a guard violates a property.

## Cost

`go test -bench . -cpu 1 ./internal/shardclient/...` on a busy AMD EPYC: encoding and decoding a `SET` and its reply take 0.36 µs. A call over
loopback, with the answering stub on the same core, takes 0.94 µs with 256 callers, 1.9 µs with 16, and 16 µs with one. It allocates nothing.
