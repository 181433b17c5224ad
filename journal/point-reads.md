# Point reads

## Problem

With full-size players a leader was bound by its CPU at 8,000 ops/s, and 16.5 of 38.8 profiled seconds were in Pebble's `Get`.
Reading and decompressing blocks was 3.4 s. The rest opened and closed an iterator on one table in each of about nine levels,
with a reference count and a block cache lookup for every filter and index on the way. I had expected the device to be the limit.

## Options

| Option | Verdict |
| --- | --- |
| Fewer sublevels | Not built. It removes at most half of the levels, and pays in compaction. |
| Block property filters that skip tables | Not built. Pebble consults them after it has opened the table. |
| Own filters, then Pebble's table iterator on the one table that matches | Not built. By the profile it keeps half of the cost: the iterator, and a `calloc` and an eviction for each block. |
| Own list of tables, filters and indexes; one `pread` into a reused buffer | Chosen. Checksums, decompression, filters and block parsing remain Pebble's code. |

## Decisions

**No cache for data blocks.** The record cache is above and the page cache below, which holds blocks compressed. A third copy
only evicted indexes. Each buffer remembers its last block, which serves the chunks of a string and sorted batches. The former 20%
of the store for the block cache (30% with its fragmentation) became 16% for metadata and 7% for iterators. The 2.9 GB of players use 10 to 17 MB of the 42 MB.
The share of the record cache was not varied: its dirty third sets the rate of compaction.

**Filters are loaded by the ski-rental rule.** A table counts the blocks that it has read in vain, and loads its filter after
one for each 32 KiB of filter. This replaced three heuristics (`doFiltersFit`, its variant for batches, and the score of absent keys).

**Freshness cannot be forgotten.** A stale list would give stale reads. So Pebble's own ingestion event invalidates it, not the
callers. Only a bare excise has no event. A compaction changes no result, so the old list stays valid while an iterator pins its files.

**Anything unusual goes to Pebble:** another table format, value blocks, or a table beyond the quota of memory. A table beyond the quota of
descriptors did too, which halved a shard's capacity at once; see [hot-event-plans.md](hot-event-plans.md).

## Results

Separate machines, mixed shapes, closed loop (see [stored-layout.md](stored-layout.md)). The same binary with only this path replaced by
`Get` and the old block cache, one run: 4,680 ops/s at 813 µs of CPU, with 90 timeouts, against 11,300 and 16,000 ops/s at 325 and 252 µs.
A miss now reads 1.0 blocks.

## What did not work

**An admission filter** (commit 685d33b) cached a value above 256 bytes only on its second read, so that logins would not evict wallets.
Misses for each operation were 1.43, 1.43 and 1.53 with it, and 1.38 without. Small records were already kept by their second chance, and a purchase reads its item twice.

**Not running pipelined commands ahead** changed nothing measurable: 11,600 ops/s at 318 µs, one run. It is 4% of the leader's CPU now
that a lookup is cheap. It stays for pipelines of unrelated keys, which this workload lacks and which were not measured.

## Many range deletes

Deleting a value of more than 128 members writes a range delete. All those of a table were held in memory, and a table whose range deletes did not fit
was left to Pebble's `Get`. A checkpoint's table spans all keys, so 150,000 deletes at `--memory 256MiB` slowed every lookup.

| Option | Verdict |
| --- | --- |
| Make the table's block of range deletes evictable | Not built. A lookup would reload megabytes. |
| Point deletes for values with few stored members | Not built. It helps only sparse bitmaps. |
| Divide the block into pages of 1 KiB at its restart points, and keep their bounds and checksums | Chosen (9b90d26). About 5 bytes stay in memory for each range delete instead of 86, and at most 512 pages' bounds for a table. |

| Busy machine, one run each | Seconds for the last 10,000 deletes | GET/s before; in the next 3 s | Fallbacks |
| --- | --- | --- | --- |
| e6dd6b0 | 2.4 | 28,450; 8,567 | yes |
| 9b90d26 | 0.5, 0.4 | 29,317; 12,667, and 27,533; 15,800 | none |
| 5abf0d3; c015556 twice | 0.5, 0.3, 0.3 | 22,767; 17,617, and 26,767; 19,833, and 30,900; 22,167 | none |

In those 3 s the leader of the last row still used 1.7, 2.4 and 3.4 times the CPU time for each GET. That is background work, and it ends within about 10 s.
Pebble estimates the space under each new range delete, which decodes a
properties block for each table below it: about 17 µs a delete. Turning those statistics off would also stop it from dropping deleted tables.
