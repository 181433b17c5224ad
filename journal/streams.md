# Streams

## Problem

Clusters that are to be imported hold streams, and BullMQ failed at `XADD`. A stream has five ordered lists: entries, groups,
consumers, each group's pending entries, and each consumer's. All can have any size. Three of its habits suit an LSM tree badly:
it deletes at the head for ever, acknowledges nearly every pending entry that it writes, and replies need counts before their elements.

## Layout

| Option | Verdict |
| --- | --- |
| One storage key for each entry and pending entry, read by iterators | Not built. It writes the least, about 200 bytes for an `XADD` by arithmetic. But `XAUTOCLAIM` and `XPENDING` would skip the tombstone of every entry acknowledged since the last compaction, the defect that sets had ([key layout](key-layout.md)). A range would be read twice to count it, and `XTRIM` would read all that it removes. |
| Blocks of entries, as in Valkey | Not built. Each `XADD` replicates its whole block, and the pending lists would still need an index. |
| One `ranktree` for each list | Not built. Every consumer would cost four pages, and `XGROUP DESTROY` one cleanup for each. |
| One `ranktree` for the whole stream, with the score as a section number | Chosen. Counts are differences of ranks, every read is a point read, and a trim or a destroyed group is one detached range. The packed form, rebuilds in parts, streamed replies and the garbage collection of sorted sets came with it. |

The price is write volume: an append rewrites its leaf and a count page on each level. Fields above a threshold are therefore stored
outside the leaf. `BenchmarkStreamCommands` on a stream of 1,000 entries and growing, with the constant and the value's size
edited, three runs each on a busy machine:

| Threshold | Value | `XADD`, replicated bytes | `XADD`, µs | `XRANGE` of 100, µs |
| ---: | ---: | ---: | ---: | ---: |
| 0 | 100 | 500 | 7.1 to 7.7 | 41 to 48 |
| 256 | 100 | 722 | 6.2 to 8.3 | 32 to 33 |
| 256 | 600 | 1,002 | 7.1 to 9.5 | 44 to 45 |
| 1,024 | 600 | 2,376 | 9.5 to 10.5 | 24 to 26 |

With 0, no stream could be packed, and a cold range would cost one lookup for each entry instead of one for eight. 256 keeps that for
typical events. From 1,000 to 1,000,000 entries, `XADD` went from 9.2 to 9.8 µs and from 722 to 819 bytes, and a delivery with its
acknowledgement from 41 to 64 µs (one run). Trimming 100 entries at a time for `~` replicates 700 bytes for each `XADD`, and exact trimming 1,185.

On a stream of 5 million entries (1.08 GB in Valkey) with a million pending, an `XTRIM` to 1,000 entries and `XGROUP DESTROY` took 14 and 15 ms with the
start of the client, and `XGROUP DELCONSUMER` of 100,000 pending entries 0.7 s.

## Blocking

The queue of blocked clients wakes only its head, which suits commands that consume. `XREAD` consumes nothing and each reader has its own
ID, so each has its own queue; `XREADGROUP` has one for each group. A retry must not resolve `$` again. Rewriting the arguments would have
changed the fingerprint of `ONCE`, so the first `BlockedError` keeps the IDs and returns through `Context.Resumed`.

A blocked command has no effects, but Valkey creates the consumer before it blocks, and applications remove consumers by their idle time. Keeping the
effects of each retry would loop, because the write wakes the waiter again. So the server commits one `Prepare` step before it waits. An empty read skips the
write if the consumer was seen in the last 100 ms, so a busy consumer that blocks between entries pays no extra commit.

One producer waiting for each reply, and readers in one Node.js process, for 3 s each on tmpfs, one run. Valkey is one process without persistence.

| Blocked clients | `XADD` p50, slotkv | Valkey | Delivery p50 (max), slotkv | Valkey |
| --- | ---: | ---: | ---: | ---: |
| 500 `XREAD` | 23 ms | 30 ms | 38 (219) ms | 18 (53) ms |
| 500 `XREADGROUP` | 1.2 ms | 1.3 ms | 1.5 (22) ms | 1.2 (6) ms |

## Limits that Valkey lacks

`XREADGROUP` without `COUNT` on a long stream would exceed the 64 MB of one command, and would fail the same way on every retry. It delivers
up to 4 MB of pending entries instead. Each pending entry stores its consumer's name twice, so names are limited to 4 KB; numbering the
consumers would have needed a sixth section.

## RDB and import

Ordinary commands cannot recreate a pending entry whose entry was deleted, or a consumer's times. A stream therefore travels as `stream.Item`s, in the order
of the RDB format, through `RESTORE` and `IMPORTSLOT STREAM` alike. That order lists a pending entry before its owner, so the restore stores it without one first, and needs no map in memory.

Payloads of real servers were restored and compared: Redis 6.2 (type 15), 7.0 (19), 7.2, 7.4, Valkey 9.0 and 9.1 (21), and Redis 8.8 (27). Type 26 has only a
constructed payload. The stream of 5 million entries was imported under traffic while the importer and a leader were killed: 92 s to load, with 54 MB
in the importer, and 57 s to compare. Its export had the same `DEBUG DIGEST-VALUE`, groups and pending list in Valkey. That was one run at a load average of 20.

## What was wrong at first

- I took from memory that a listpack entry of 16,383 bytes ends with three length bytes. The differential test crashed Valkey 9.1 with it. Valkey 9.1 and Redis 8.8 use
  two, and Valkey 9.0, Redis 7.2 and 7.4 crash on two. No encoding suits both, so the portable export refuses such an entry.
- `DUMP` counted the nodes before it encoded them, and so refused the large stream only after 8 s. It now fills the count in afterwards.
- The audit of the memory budget found 36 MB for an `XREADGROUP` with a name of 4,000 bytes. Changes of buffered pages read nothing, so the command counted no steps and
  never yielded. It counts them now.
- Valkey's `XREAD ... +` returns nothing if the newest entry was deleted, the greatest ID means `>` to `XREADGROUP`, and the lag is unknown below the greatest deleted ID
  even if that was trimmed. The differential test found all three, and slotkv follows Valkey.
- A primary replicates `MAXLEN ~ n LIMIT m` as `MAXLEN = n LIMIT m`, which is a syntax error from any client but a primary. The importer removes the limit.
- A delivery is replicated as a transaction of one `XCLAIM` for each entry. For 70,000 entries that exceeded the limits of a transaction here and stopped the
  import. The importer now merges equal claims.

## Not done

- `XACKDEL`, `XNACK`, `DELREF`, `ACKED` and idempotent producers exist only in Redis 8. The importer reports them.
- The comparison of an import reads one stream serially, at about 90,000 entries a second, while the source's writes are paused.
- A change of a group marks the key as modified, because a copy in parts must see it. That also ends a `WATCH`, and wakes the blocked readers of the key for nothing.
- Cold reads of a stream beyond the cache were not timed.
