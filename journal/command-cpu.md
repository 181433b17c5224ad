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
