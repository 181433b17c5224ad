# Sorted sets: a paged, counted B+-tree read by point lookups

## Problem

ZRANK on 30 million members must take under a millisecond (Kvrocks scans: 127 ms), so the index needs subtree counts.
Every byte that an update writes is replicated and logged three times, and leaderboard ZINCRBY is on the hot path. A
removal of millions of members must be atomic without one huge log entry.

## Where the ordered entries live

| Option | Bytes of one ZINCRBY | Problem |
| --- | --- | --- |
| A. One storage key per (score, member), with a counted tree or skip list over buckets | about 300 (estimate) | every read needs an iterator, and every update leaves a tombstone |
| B. Entries in the leaf pages of a counted B+-tree | depends on the page size | each update rewrites two leaves |
| C. B with a delta record per leaf | about the same as small pages (estimate) | two reads per leaf, more code |

A was the first guess, because its effects are smallest. But the leaders of a skewed board are incremented most, and
each increment leaves a tombstone exactly where "top ten" reads. A throwaway test of A's keys on our store (100,000
members, Zipf 1.01) read the top ten in **1.4 ms after 100,000 increments and 8 to 10 ms after 200,000 and 300,000**, all
of it under the slot's lock. B has no tombstones to cross: `ZREVRANGE 0 9` takes 4 to 5 µs, including the reply.

B's cost is the page size. `go test ./internal/redis/keyspace/ranktree -bench Increment`, a million members of 15 bytes,
tree pages only:

| Leaf bytes | Children | Bytes written | Pages written |
| --- | --- | --- | --- |
| 224 | 32 | 483 | 5.5 |
| **448** | **32** | **766** | **4.9** |
| 1,024 | 32 | 1,533 | 4.3 |
| 4,096 | 32 | 5,633 | 3.2 |
| 448 | 16 | 730 | 5.5 |
| 448 | 64 | 833 | 4.5 |

The usual 4 KB page would write seven times as much. 224 bytes writes less still, but doubles the reads of a range
and the splits. The times (9 to 15 µs) were within the noise of the shared machine. Three things keep the upper levels
cheap: counts are in another page than separators, pages whose edits cancel out are not written, and the key record
is untouched while the member count stays. Hot pages also coalesce in the write-back cache.

B is worse than A at loading in scattered order, where each insert rewrites a leaf. That was not measured at full size.

## Removing millions

Each member also has a record with its score, ordered by hash, so a range of ranks is scattered over them.

| Option | Time under the lock |
| --- | --- |
| Delete every record in one transaction | O(removed), and the entry is unbounded |
| Rebuild the survivors under a new version | O(survivors): minutes; impossible inside MULTI |
| **Detach subtrees, and let the sweeper delete their records** | O(log n) |

With the third, a member's record counts only if the tree holds its entry, which costs a second lookup only while
garbage exists. Removing 3 million of 30 million members took 18 ms, network included.

## What the first full-size run found

Seven 4-core machines with a 2 ms round trip, `--memory 512MB`, commit f4b357b. No answer was wrong.
The load took 580 s, the move 114 s (through the destination's log), `ZRANGE 0 -1` 36 s, and the union of 3 million
members 46 s. Resident memory peaked at 558 MB.

**Freezing a view stalled the slot.** At 3 million members, a streamed ZRANGE delayed other commands on its slot by
1.3 s, because the view sorted and copied all of the slot's dirty records under the lock. Each slow reader also kept
its own copy. A slot with many dirty records now gets its view from a background snapshot, and the view covers only
the tree's pages. This was fixed before the full-size run.

**Cold reads cost hundreds of microseconds.** During a stream, 1,000 operations a second took a third of a core, and
while garbage was collected, ZRANK's median was 528 ms: the sweeper and the clients together saturated the slot's lock.
The first guess was that the sweeper's batch of 64 is too large. The cause was below it: 30 million keys have 37 MB of
bloom filters, in blocks of about a megabyte, which do not stay in a 51 MB block cache. Reproduced with 10 million keys
and a 14 MB cache, two alternating runs, CPU per lookup:

| Filters of the last level | Present key | Absent key |
| --- | --- | --- |
| used | 69 to 164 µs | 38 to 39 µs |
| skipped (commit 297c843) | 13 to 22 µs | 13 to 14 µs |

The store now uses them only while they fit. A second full-size load then reached 27.6 million members in about 12.5
minutes, against 30 million in 9.7 before. The likely cause is that a new member's lookup now reads a data block; this
was not confirmed by a profile, and the run ended before its other steps.

**A build delayed other slots** (p99.9 of 137 ms), whose commits wait behind its log entries. On one quiet 32-core
machine with 2 million members, three alternating runs:

| Entries of a build | p99.9 of other slots during the union | Time of the union |
| --- | --- | --- |
| 1 MB | 27.0, 21.1, 25.7 ms | 2.7, 2.1, 2.5 s |
| **256 KB** | 10.6, 12.0, 15.4 ms | 2.3, 2.5, 2.7 s |

**The stored size is twice the payload**, 4.4 GB, because each member is in its leaf and in its score record's key. A
hash in that key would save a third of it, but ZSCAN and ZUNION read members from those keys, and finding a member by
score and hash is linear among equal scores. It was not built.

## The big-key benchmark

[docs/design/big-keys.md](../docs/design/big-keys.md#the-benchmark) describes its steps.
Two shards of three replicas with `--memory 512MB`. No run had a wrong answer or a failed operation.

| | Target for 30 million | 2 million members, one machine | 30 million members, seven machines |
| --- | --- | --- | --- |
| load | | 20 to 24 s | 580 s |
| move | 20 s | 3.3 to 3.7 s | 114 s |
| `ZRANK` p50 (p50 of other commands) | 1 ms | 1.0 to 1.4 ms (1.0 to 1.4 ms) | 5.8 ms (5.6 ms) |
| stream | | 2.6 to 2.9 s | 36 s |
| union | | 2.3 to 2.7 s | 46 s |
| remove; delete | | 3 ms; 1 ms | 18 ms; 17 ms |
| p99.9 of other slots: before | | 3 to 4 ms | 15 to 28 ms |
| during move and stream | 10 ms | 8 to 26 ms | 99 ms; 39 ms |
| during union | 10 ms | 11 to 15 ms | 137 ms |
| largest resident memory | 512 MB | 470 MB | 558 MB |

The one-machine figures are three runs on 32 AMD EPYC cores. The others are one run on 4-core virtual machines with a round trip
of 2 ms and about 200 MB/s of network. **It is from commit f4b357b**, before snapshots moved as tables, builds used
smaller entries, and cold reads and memory use were reduced. On a later commit, a node used 417 MB after 27 million
members, and loading ran at about 37,000 members/s instead of 52,000; the other steps have not been repeated at full size.
The move, the latency of other slots and, at that commit, the memory miss their targets.

`ZRANK` itself takes about 2 µs when its pages are cached (`go test ./internal/redis/command -bench Leaderboard`, 100,000
members); the rest of its latency is the quorum round that every read waits for.

## Full size on one machine

30 million members, two shards with `--memory 512MB`. All nine processes and the load generator shared six cores of a
busy machine, and the data was on tmpfs. No run had a wrong answer or a failed operation.
[large-commands.md](large-commands.md) has the changes that preceded them.

| | Target | 5e88cfd with filters for batches | 96724e7 |
| --- | --- | --- | --- |
| load | | 322 s | 309 s |
| move | 20 s | 76 s | 45 s |
| `ZRANK` p50 and p99 during `query` | 1 ms | 1.57 and 7.3 ms | 0.94 and 7.2 ms |
| `ZRANK` p50 during the move | 1 ms | 1.7 ms | 1.8 ms |
| stream; union with its two `ZRANGESTORE` | | 47 s; 64 s | 31 s; 43 s |
| p99.9 of other slots: before; during all steps | 10 ms | 6.9; 78 ms | 8.3; 42 ms |
| largest resident memory (`VmHWM`) | 512 MB | 476 MB | 463 MB |

The 558 MB of f4b357b did not recur, and nothing was changed for it here. `ZRANK` is as slow as any other command on
these cores (p50 0.8 ms before the steps). One connection alone, on 3 million members, got 0.30 ms for `ZCOUNT` and 0.22 ms for `ZCARD`.

## Loading in scattered order

This section describes the load before [sorted runs](sorted-set-runs.md).

The loads of about 300 s above were in ascending order. In scattered order each member costs about 80 µs of the leader's CPU time at 2 million members:
a lookup that finds it absent, a descent that misses the CPU's caches and then the record cache, a rewritten leaf, and their compaction. 30 million in 100 s would
allow 13 µs on four cores.

`ZADD` now reads the pages of its members level by level, in parallel, as it did their score records.

| Members, `--memory 512MiB` | Before, s | After, s |
| --- | --- | --- |
| 2.5 million, idle machine, alternating | 50.1, 51.1, 52.5 | 43.9, 44.1, 43.2 |
| 4 million, busy machine, one run each | 194 | 143 |

In these runs a fault sent every table read on tmpfs through the slower path for devices (fixed in 7b6bb10). Without it, 2 million members
on a busy machine took 53.6, 58.2 and 55.8 s before, and 57.7, 54.7 and 61.8 s after: **no gain while the page cache holds the tables**. The change stays for
reads that do take that path; it was not measured on a real device.
The p99.9 of other slots rose from 2.7-3.6 ms to 8.6-8.9 ms during the load; it was 7.3-8.0 ms without the change. 30 million were not loaded again. At 57,000 members/s and
falling they take well over 500 s, so **the target is missed**.

A buffer of recent inserts would not help, because a leaf holds five members: merging a million into 30 million touches nearly a million leaves. Option A, with blind
puts and counted buckets, is the design that could load fast. It needs a second stored format and has the tombstones that ruled it out, and I did not build it.
