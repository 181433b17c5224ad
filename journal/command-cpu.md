# The CPU time of commands and storage

## Problem

A saturated leader with full-size players should spend 55 µs on an operation, and spent 68 to 95, depending on the machine. Commands and storage were 58% of it.
A prototype with direct reads, one object for each hash tag and extents suggested that most of that could go. **It did not: these changes save about 5% of the leader's time.**

| Share of the leader, shape `hash`, 512 connections, with the kernel | Before | After the changes to Lua and scans |
| --- | --- | --- |
| misses: kernel; filters, index, decompression and fill | 7.8; 9.4 | 7.3; 9.8 |
| logins | 12.0 | 10.0 |
| Lua, without its commands | 8.9 | 7.2 |
| record cache; overlay; rest of a lookup | 4.1; 2.9; 1.5 | 4.0; 3.2; 1.5 |
| handlers | 5.4 | 5.7 |
| compaction; checkpoints; apply | 2.7; 1.5; 1.9 | 3.4; 1.9; 1.9 |

Each column is one profile of under 10 s, which understates compaction: over 150 s it took 8%.

## Changes

| Change | Own gain |
| --- | --- |
| The compiler replaces globals and library functions by indexes, and the main loop selects on no channel (803ccd9e) | Lua from 8.9% to 6.9 and 7.2% in two profiles |
| An iterator reads one layer alone up to the next key of another, and a scan reads 64 KiB at a time (4e91edde) | Logins from 13.5% to 10.0% in consecutive profiles |
| A filter in front of the overlay's mutex (0b56ded6) | At most the 1.8% of those lookups. Not measured alone. |
| A full metadata cache takes up to a third of the record cache | With 40 times more data than the store has memory: 12.2 instead of 29.7 µs, two runs each of [`BenchmarkExtents/fields`](extents.md) at `-budget-mib 4`. Tables take 11% more writes. It changes nothing in the full-size setting. |

The first three together, against 30fe08b7 on a quiet machine with `test/fullsize/measure.py`, alternating runs of 5 s, in µs of the leader. Compactions cause the spread.

| Load | Before | After |
| --- | --- | --- |
| the whole mix | 77.9, 83.4, 90.5, 81.4 | 70.0, 81.7, 85.9, 79.1 |
| logins | 1,377, 1,360, 1,607, 1,402 | 1,171, 1,150, 1,365, 1,118 |
| purchases | 127, 93, 125, 110 | 102, 101, 93, 98 |

The fourth was found by accident. With the memory of a 50 GB shard at `--memory 2GiB`, half of the store's time went into decoding index partitions that it had just evicted.
The rule needs no measure of thrashing: indexes fill their share only if the data far exceeds the memory, and few records are read twice then.

## Misses

CPU µs for a random read of 2,700 bytes from the device (ext4 on virtio, Linux 7.3), with 0.5 ms of other work between the submission and the use. One run each.

| Reads submitted together | 1 | 4 | 16 |
| --- | --- | --- | --- |
| **`RWF_NOWAIT`, `readahead`, later `pread`** | 40 | 11.6 | 8.1 |
| the same without `readahead`, which older kernels need | 27 | 9.9 | 8.1 |
| `io_uring`, buffered | 27 | 9.9 | 8.2 |
| `io_uring`, direct, with cooperative task work | 20 | 4.4 | 3.7 |
| the same after `cachestat`, to keep the hits of the page cache | 20 | 4.8 | 4.3 |

So `io_uring` (e393cd9d) gains nothing by itself. Direct reads would save 4 to 5 µs on each of 0.33 reads, or 2% of the leader, plus the reclaim of pages, which this
test lacks. But they never warm the page cache, and need a second descriptor for each table and a second path for containers. They were not built.

The page cache can itself be the queue. 9b3f0560 has a prefetch that starts a command's reads without blocking, and predicts a script's fields from its source. A pipeline was no faster with it than with the
dry run of its commands, so it was removed.

## Also not kept

| Attempt | Result |
| --- | --- |
| One resident object for each hash tag | Not built. The hash index and the overlay are 7% together, and half of the lookups are of members, which such an object would not hold. |
| Typed replies for scripts; command names resolved when compiling | Not built. Decoding replies is 0.4%, and the lookup of names under 0.2%. |
| A Snappy decoder in Go that copies 64 bytes at a time; the decoder of S2 | 3.5 µs and 2.45 µs for a block, against 2.6. |
| Huge pages for the record cache | Its lookups fell from 4.0% to 3.5%. The whole mix took 79.1, 78.2, 66.3 and 78.1 µs, within the spread above, and partly used pages would weaken `--memory`. |

## Large values

Dirty records are now copied in batches under one lock, with prefetching. Lists and bit ranges read the iterator directly. `LINSERT` and `LREM` move up to 1 MiB in one log entry instead of 256 KiB
before they rebuild the list, which helps lists of up to about 60,000 short elements and no longer ones. These are µs for 50,000 elements, medians of three from `test/commandtiming` on tmpfs, against a commit
that also lacks other changes to the request path.

| Command | Before | After | Valkey | Ratio | Remaining cost |
| --- | --- | --- | --- | --- | --- |
| `HGETALL` | 40,020 | 29,420 | 16,615 | 1.8 | |
| `LPOS` | 6,441 | 4,114 | 999 | 4.1 | |
| `SINTERCARD` | 29,676 | 21,983 | 4,429 | 5.0 | |
| `BITCOUNT` | 400 | 264 | 32 | **8** | half is the copy of each chunk, and half a count without vector instructions |
| `LINSERT` with `LREM` | 74,072 | 22,708 | 1,788 | **13** | one record for each moved element; it needs lists in the pages of a counted tree, a new format |
| `BITOP` | 2,870 | 3,489 | 170 | **21** | unchanged code: it replicates its 800 KB result, and Valkey the command |

`BITPOS`, `XPENDING` and the `GET` of 800 KB were 4 to 9 times slower than Valkey's in several runs, before and after.

## All three replicas at saturation

Twice Redis's rate leaves the three replicas 70 µs for an operation. With mixed shapes, 2,048 connections through a router and reads from followers they take **128** (54, 37 and 37), a minute after the load, and 172 directly after it.
This is one profile of 25 s with the kernel, at d8f2a3a5. The floor is that of [the earlier roofline](storage-cpu.md) or the unit costs above.

| Part | Share | µs | Floor |
| --- | --- | --- | --- |
| lookups that miss the record cache: 12 points in the kernel, 3 decoding, 2 filters, 2 filling the cache | 22% | 28 | about 8 with direct reads |
| compaction, of which Snappy is about 40% | 20% | 26 | 12 |
| handlers, scans and cached lookups | 16% | 21 | 5 |
| checkpoints | 5% | 6 | 3 |
| apply | 4% | 5 | 2 |
| Lua, without its commands | 4% | 5 | 2 |
| request path, Raft and the runtime | 29% | 37 | |

Reads of chunked strings are 9 of those points, because a purchase cuts a string of 5 KB into chunks of 512 bytes. No node used more than 2.6 of its 4 cores, so CPU time was not the only limit of the rate.

**Nothing that was tried lowered this.** These are two successive runs of 36 s on a quiet machine with slower cores, where two variants at a time shared the disk. An earlier run of each included the load.

| Variant | ops/s | µs of the three replicas | Tables, MB |
| --- | --- | --- | --- |
| as before | 32,308, 31,775 | 174, 175 | 2,520-2,620 |
| level 0 compacted from 16 sublevels instead of 8 | 31,973, 32,902 | 179, 169 | 2,590-2,940 |
| middle levels compressed only where that saves 40% (9e8826a6) | 27,957, 28,614 | 179, 183 | 2,630-2,760 |
| the same for checkpoints too | 28,701, 28,274 | 171, 177 | 2,670-2,790 |
| [extents for hashes](extents.md) | lose | | |

I expected 5% from skipping Snappy. It saved nothing and cost 11% of the rate, probably because the larger tables mean more I/O. In the runs after the load, both variants also refused about 1,000 operations.

| Not built | Reason |
| --- | --- |
| A string's base in its key record, with changed chunks as deltas | A `GET` saves ten lookups, but a purchase gets a second miss, which costs more. |
| One resident object for each hash tag | Cached lookups are 3.4% of the three replicas. |
| MinLZ instead of Snappy | Pebble allows it only in columnar tables, whose writer is slower. |

## Large values again

µs for 50,000 elements, from two runs of `test/commandtiming` on tmpfs of a busy machine, each the median of three. "Before" is d8f2a3a5. Each row has its own change.

| Command | Change | Before | After | Ratio to Valkey |
| --- | --- | --- | --- | --- |
| `LINSERT` with `LREM` | segments, below | 45,600, 20,150 | 10,879, 6,724 | 3.7, 2.3 |
| `GET` of 800 KB | no batch between the iterator and the reply, which is allocated once | 1,476, 1,353 | 791, 741 | 2.4, 2.8 |
| `BITPOS` | the first chunk is a lookup, not an iterator | 10.9, 14.3 | 5.8, 5.9 | 3.5, 3.4 |
| `XPENDING`, summary | a command reads each inner page once, and decodes it only up to its span | 15.0, 13.9 | 12.9, 10.6 | 4.8, **5.5** |
| `XPENDING` of 10 | the same, and a smaller first batch | 17.7, 14.4 | 12.0, 10.7 | **5.1**, 5.0 |
| `LPOS` | none kept | 8,062, 7,980 | 7,703, 8,810 | **7.0, 7.3** |
| `BITCOUNT` | none kept | 319, 279 | 268, 306 | **7.3, 7.8** |
| `BITOP` | none kept | 8,942, 9,367 | 11,000, 9,371 | **36, 30** |

A list's key record now names up to 256 **segments** of member indexes, so an edit writes one element. The benchmark removes what it has inserted, which joins the segments again. A list that only
gets scattered edits reaches the limit, and then moves its shorter side for a share of them: 500 such inserts took 8.1 instead of 26.5 ms each (`BenchmarkScatteredInserts`, one run). A counted tree would also bound that, but makes each push write several pages.

| Attempt that failed | Result |
| --- | --- |
| `BITOP` of up to 1 MiB in one entry, with direct reads (2d6df702) | 9,371 against 9,367 µs. Three replicas still copy, checksum and store 800 KB, where Valkey replicates the command. |
| A Harley-Seal count for `BITCOUNT` | 720 to 1,000 against 450 to 770 ns for 4 KB. The scalar count alone is 90 µs of the string, and the copies of its chunks about as much. Valkey's 37 µs need vector instructions and no copy. |
| A scan tests a dirty record only against the range deletes in its bounds (13ff9d10) | That test was a fifth of `LPOS` in one profile, but the command's time did not change. The rest is the copy of each value and the comparisons of the iterator. |

## Large values, a third time

µs for 50,000 elements, from three runs of `test/commandtiming -duration 300ms -repeats 5` on tmpfs of a busy machine. Each run alternates the old build, the new one and Valkey. Each row has its own change.

| Command | Change | Before | After | Ratio to Valkey |
| --- | --- | --- | --- | --- |
| `BITCOUNT` | an AVX2 count | 214, 241, 237 | 159, 172, 167 | 4.8, **5.6**, 5.0 |
| `LPOS` | the iterator compares up to 256 dirty records in place, under one lock | 4,855, 3,673, 3,791 | 2,646, 2,336, 2,578 | 2.1, 2.7, 2.6 |
| `LINSERT` with `LREM` | the same | 10,458, 9,226, 7,769 | 6,223, 5,018, 4,683 | 2.6, 2.6, 2.8 |

The count was half of `BITCOUNT`, and the copy of each chunk is most of the rest. Apply may overwrite a dirty record in place, so a reader without that copy would have to hold the slot's mutex while it counts; that was not tried.
A list that a checkpoint has moved to the tables gains nothing: `LPOS` there takes about 1.4 times what it took on dirty records.

**`BITOP` stays 30 to 40 times slower.** Its handler is a quarter of the three replicas' CPU time, and the rest replicates and stores the result. Five times Valkey's 190 µs would mean 840 MB/s of replicated writes on one tag.
Only replicating the command could reach that, and apply must not read. Neither attempt is kept:

| Attempt | µs in two runs, against 7,498 and 6,612 | Cost |
| --- | --- | --- |
| Scan batches of 32 instead of 128 KiB, against page faults (12% of the profile) | 6,595, 6,089 | four times the seeks in every long scan, not measured |
| Entries of 1 MiB instead of 256 KiB, for one commit instead of four | 6,449, 5,529 | other writes wait behind larger entries |
