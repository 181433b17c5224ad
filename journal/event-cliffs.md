# Four cliffs that an event can reach

All figures are from one machine with 32 cores and a load average of 50 to 80: three replicas on tmpfs, and Valkey 9.1 without replicas or persistence.
e6dd6b0 and the change alternated three times, unless a row says otherwise. Valkey ran once. [sorted-set-runs.md](sorted-set-runs.md) has the fourth cliff.

## An acknowledgement woke every group

A blocked reader watched its key as `WATCH` does. Each delivery and each `XACK` changes the key, so it ran the readers of all other groups again.

| One entry, read and acknowledged by | e6dd6b0 | Now | Valkey |
| --- | --- | --- | --- |
| 100 groups, ms | 345, 313, 305 | 91, 85, 61 | |
| 300 groups, ms | 3,789, 3,372, 3,253 | 345, 306, 290 | 67 |
| 1,000 groups, ms | not repeated; 40,000 when it was found | 1,085, 934, 998 | 133 |

The rest is linear: the one client waits for a commit for each `XACK`.

| Option | Verdict |
| --- | --- |
| Report no change for `XACK`, as Valkey does | It would also change what `WATCH` and client-side caching see. |
| Watch each group separately | Only `XGROUP SETID` and `DESTROY` would gain, and every change would have to name its group. |
| **A second list of a transaction's keys: those that may end a wait** | Chosen. Every change is in it unless its code opts out, so an omission costs time and never a wakeup. |

The changes of a stream opt out unless they add an entry, destroy a group or set one back. So does a change of any key's expiry, which consumers often send with each `XACK`.

## A PFADD replicated the whole sketch

A dense sketch has 12,304 bytes and was one record. `SETBIT`, `BITFIELD`, `SETRANGE` and `APPEND` rewrote up to 16 KB in the same way.

| 200 sketches of 5,000 elements, pipelined | e6dd6b0 | Now | Valkey |
| --- | --- | --- | --- |
| Bytes that the leader writes for a `PFADD`, to its log, its store and two sockets | 40,973, 40,987, 40,776 | 2,678, 2,650, 2,670 | |
| Its CPU time for a `PFADD`, µs | 77, 72, 65 | 31, 32, 31 | 1.2 |
| For a `PFCOUNT`, µs | 126, 122, 107 | 29, 29, 31 | 0.9 |

| Option | Verdict |
| --- | --- |
| The existing chunks of 4 KB | No new format, but an estimated 14 KB. |
| An effect that patches a value | Apply would have to read. |
| A type of its own for sketches | It would not help bitmaps, and a sketch must stay a string. |
| **Chunks of 512 bytes for a string of up to 16 KB that is changed in part** | Chosen. It moves to them when a hash of its size would leave its record. |

The cost is that `GET` of such a string reads up to 32 records. `SET` packs it again. A longer string keeps chunks of 4 KB, because `BITCOUNT` and `GET` would read
eight times as many records; so a `SETBIT` on it still replicates 4 KB. A sparse sketch shifts its bytes, and is still rewritten, with at most 3,000 bytes.
`PFCOUNT` gained from counting the dense registers in place, in four histograms. Valkey answers from the count that it has cached, which a read cannot store here.

## A mass expiry

| A million keys or fields expire in one millisecond; seconds | e6dd6b0 | Now | Valkey |
| --- | --- | --- | --- |
| `RANDOMKEY`, with one other key | 4.4, 6.7, 9.6 | 0.5, 1.3, 0.0 | 13.7, without another key |
| `HLEN`, no other field | 36, 33, 32 | 0.9, 1.1, 1.0 | 0.001, and counts expired fields |
| `HLEN`, 100,000 other fields | 31, 31, 30 | 0.7, 0.6, 0.6 | the same |
| `HLEN`, a million other fields | 35, 31, 27 | 0.8, 1.0, 0.9 | the same |
| `HSET`, a million other fields | 31, 29, 36 | 0.3, 0.2, 0.006 | 0.007 |

The hash rows under "Now" ran later, not alternately with e6dd6b0. Valkey's fields had begun to expire before the load ended.

A reply that depends on an expiry must make it durable, or a leader with a slower clock would undo it. Both commands did so by deleting.

`RANDOMKEY` deleted one key per transaction. A reply that names a key says nothing about others, so it now skips them. Only a null reply needs them deleted, which is still linear, in pages
of 1,024 keys. A page of any scan now locks the tags of all its expired keys with one restart, instead of one restart for each.

The hash took three steps.

| Step | `HLEN` with no; 100,000; a million other fields |
| --- | --- |
| Copy the other fields to a new version if that is cheaper, and drop the old one with a range delete. Commands on named fields and `HSCAN` delete only a few (1609c67). | 0.8-1.0; 0.7-0.9; **34-36 s** |
| Store the name at which the deletion resumes. I had assumed that the deletes were slow, but a profile showed that each batch passed the tombstones of all earlier ones with the same millisecond. The sweeper did so too. | not measured; not measured; 9 s, one run |
| `HLEN` only counts, and stores the count with the time. The hash's clock never falls below that time until those fields are deleted. | the table above |

Answering as Valkey does, with the expired fields included, would have been less code, but a wrong answer where there had been a right one.

Two costs remain. `HGETALL`, `HRANDFIELD` and `DUMP` delete all expired fields if too many others remain for a copy, which took the 9 s above. And the index of expired *keys*
resumes by time only, so the sweeper passes its own tombstones if very many keys of one slot expire in one millisecond. It holds no lock meanwhile; this was not measured.
