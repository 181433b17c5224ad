# The request path: one kind of batch, proposed on demand

## Problem

Every reply must wait for a commit or a quorum round, and T4 and T5 need about a million replies a second
from six cores. A prototype measured about 600 µs of CPU for a commit of one operation and 3 µs an operation
at 256 operations an entry, so the batch size decides the throughput, and goroutine wake-ups decide the rest.

## Options considered before writing code

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where do uncommitted effects live? | (a) Write them into the store's cache, and undo them or replay the log when leadership is lost. (b) An overlay that belongs to the tenure. | (b). (a) saves one hash insert a write (estimated at 0.3 of 5 µs) but every checkpoint and migration snapshot would have to wait for, or filter out, uncommitted data. With (b), losing leadership is dropping one pointer. |
| What does a read wait for? | (a) A ReadIndex round plus the last write of its own slot. (b) The open batch, like a write. | (b). Under the main job (half writes) nearly every batch has an entry, whose commit already confirms the leader, so (a) would add a second stream of heartbeats for nothing. The cost: a read beside writes waits for an fdatasync. |
| When is a batch proposed? | (a) By a proposer goroutine as soon as it is not empty. (b) By the first connection that waits for it. | (b). With (a) the first two commands of a pipeline take both in-flight positions and the other fourteen wait a whole round. (b) also has no goroutine hand-off. |
| How is a slot serialized? | A mutex a slot; a lock a hash tag; one executor goroutine a shard. | A mutex a slot: a hold needs exactly that granularity, and the key count and version counter are per slot anyway. The cost: a multi-entry build delays its whole slot, not only its keys. |

## Two orderings that are easy to get wrong

**A failed read in front of a committed write.** A pipeline sends `GET k`, `SET k`. The read's quorum round
fails because leadership is lost, but the write's entry is committed by the successor. Redirecting only the
GET would run it after the SET. The commit of a later entry of the same term proves that no other leader had
acknowledged anything when the read ran, so the read is confirmed instead. An unconfirmed read therefore waits
for the writes behind it (`TestUnconfirmedReadIsNotRedirectedPastALaterWrite`).

**An error that depended on expiry.** `EXEC` reads an expired key, then fails. Dropping all its effects would
drop the logged expiry, and a leader with a slower clock could show the key again. The first version did
that. A failed transaction now commits the expirations that it observed, and nothing else.

## Batches in flight: two was a wrong guess

The first version allowed two batches in flight, as the prototype did, to overlap one batch's fdatasync with
the next one's network hop. Three alternating 3 s runs, six cores, 256 connections, thousands of operations a
second (server CPU µs an operation):

| Workload | Two in flight | One in flight |
| --- | --- | --- |
| SET, pipeline 1 | 80, 80, 85 (52, 53, 51) | 91, 95, 110 (46, 44, 38) |
| SET, pipeline 16 | 211, 215, 272 (22, 21, 16) | 259, 282, 282 (16, 15, 15) |
| GET, pipeline 1 | 120, 164, 212 | 170, 231, 176 |
| GET, pipeline 16 | 1,149, 1,320, 1,470 | 1,003, 1,373, 1,502 |
| Lua purchase | 24, 41, 65 | 54, 63, 68 |
| p50 at 30,000 ops/s, ms | 2.25, 1.71, 1.47 | 1.70, 1.54, 1.43 |

A follower syncs one append at a time, so the second entry only queues behind the first, and each commit costs
a fixed number of wake-ups in three processes. One in flight gains 18% on unpipelined writes and loses no
latency. A full batch (1 MB then, 128 KiB since the storage work) is still proposed at once, so a long round trip does not cap the bandwidth.
