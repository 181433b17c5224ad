# The storage's CPU time with full-size players

## Problem

A shard on 4 cores should hold 25,000 ops/s, which leaves about 140 µs of the leader's machine for each. At e6dd6b0 a closed loop of the mixed
shapes completed 14,100 ops/s at 234 µs, of which commands and storage took 125.

## Roofline

The floor assumes the present layout, 1 GB of page cache over 2 GB of live blocks, and code that runs from the CPU's caches. It is arithmetic on
measured unit costs. The other columns are whole-machine profiles with the kernel, one run each. The last is of 1a2c417, which also has the
[scheduler](scheduler.md), with the changes of [logins.md](logins.md) on for half of the time.

| µs for each operation | Floor | e6dd6b0 | After |
| --- | --- | --- | --- |
| kernel reads of lookups: 0.32 from the device at 42 µs (17 for the doorbell, 8 for each page), and 0.3 from the page cache | 14 | 28 | 25 |
| filter, index, checksum, decompression and cache fill, for 0.6 blocks | 3 | 24 | 16 |
| compaction, at twice the checkpoints' 670 bytes and 9 ns a byte | 12 | 23 | 18 |
| checkpoints | 3 | 4 | 4 |
| handlers, scans, cached lookups and 0.25 scripts | 7 | 46 | 39 |
| sum | 39 | 125 | 102 |

What remains is mostly the cost of memory. A cached lookup takes 0.8 µs instead of 0.1, and the interpreter's part of a purchase 40 µs instead of 8, because
each request starts with cold CPU caches and a miss costs about 400 ns in these virtual machines. No function in user space has over 3% of the machine.
And the page cache misses 70% of the lookups instead of 50%: a random read caches the partial pages at both ends of its block, which serve no other block.

## Method

Three virtual machines of 4 cores, `--memory 512MiB` in a cgroup of 1,500 MiB, 9,764 players, uniform access, and a closed loop of 512 connections. One binary
varies by 25% between minutes, so restarts resolve only large changes. For small ones a throwaway patch switched the variants of a running leader every 0.5 s,
which gives a standard error of 2 to 3% in three minutes. Below that, only a function's time in the profile is evidence.

## Changes

| Change | Own gain |
| --- | --- |
| Blocks of 4 KiB instead of 8 (85ef5f4) | 17,141, 18,963 and 18,936 against 14,151, 17,754 and 17,587 ops/s, alternating. The first pair had steal time. |
| Level 0 is compacted from 8 sublevels instead of 4 (43837d5) | 22 instead of 32 MB/s of compaction, on two replicas of one shard over 180 s. That is about 2% of the machine. Its effect on throughput was not measured alone. |
| [Logins](logins.md) | 3% for tags, and 5% for scans |
| [No handoff of the processor](device-reads.md#the-limit-and-the-handoff-are-removed) | 3% less CPU time |
| Packed index partitions (80d266a) | 1.8 instead of 2.9 µs a miss. They need under half of the memory, which pays for twice as many blocks. |
| A waiting lookup holds 3 to 8 KB instead of about 100 (87bfef4) | The collector's time fell from 2.0 to 0.6% of the process, together with the scheduler. Not measured alone. |
| Fingerprints in the access tracker (1768e7e) | 0.86 instead of 1.12 s in 29 s. I expected a third; its locks and its quota remain. |
| A value is copied into its transaction once (3744fad) | It removes an allocation site with 3% of the garbage. Not timed. |

The deeper level 0 has a price. The store is 2.4 to 2.9 GB instead of 2.4 to 2.75, and up to 3.4 GB during a compaction, whose two copies
also displace cached pages.

## Together

d4c40e6 against the same with these changes, each with its own data and its own cgroup, in alternating runs of 15 s (hash, collections) or 22 s.
No operation failed and no answer was wrong. CPU time is that of the leader's process.

| Shape | Before: ops/s | µs | After: ops/s | µs |
| --- | --- | --- | --- | --- |
| hash | 16,808, 17,786, 16,913 | 124, 132, 131 | 20,055, 21,915, 22,538 | 111, 103, 96 |
| collections | 16,893, 14,820, 14,056 | 151, 169, 161 | 16,357, 15,813, 17,035 | 136, 138, 146 |
| mixed | 13,179, 15,643, 15,313 | 166, 158, 161 | 15,501, 18,304, 15,159 | 146, 128, 138 |
| strings | 13,416, 14,707, 13,976 | 176, 168, 175 | 14,565, 12,891, 12,260 | 156, 178, 184 |

- **Strings gain nothing.** Their values already exceed a block, and the two slower runs coincided with large compactions.
- **These runs are too short for compaction,** which now comes in rarer bursts. Two of the mixed runs and two of the hash runs after the change
  completed none, so they overstate the gain, by up to 10% of the CPU time.
- Loads ran at 46 to 74 MB/s instead of 45 to 86: slower for strings and hashes, one run each.
- Small keys did not change, on one very busy machine: the three replicas took 14.9 to 16.1 against 13.6 to 16.5 µs for a cached SET at pipeline 16, and 43 to 44
  against 41 to 48 µs in one slot of 1.8 million keys.

The large shard (14.5 GB of mixed shapes, `--memory 2GiB`, a cgroup of 3,500 MiB) ran only with the changes. It loaded at 68 MB/s. Three consecutive runs of
22 s completed 13,986, 16,254 and 18,564 ops/s at 174, 144 and 128 µs, while the compactions of the load subsided. An operation made 0.42 device reads,
indexes and filters took 83 MB, and the leader was resident with 1,725 MB.

## What did not work

**The record cache outside the Go heap** (commit 174080b, with huge pages). Its segments hold no pointers, so marking never visited them, and the collector's
headroom is the memory limit minus all live data in either place. At an equal limit it completed 14,740, 14,944 and 14,635 ops/s in the mixed runs above, which
had more compaction than their peers. Huge pages did not speed up the cache's lookups; probably the host maps small ones.

An earlier comparison misled me. At 12,000 ops/s in an open loop, before the scheduler, the heap's version collected 1.3 to 13 times a second and collapsed
twice, and the mapped ones 0.7 to 1.7 times. But that prototype also had 18 MB more of limit, while preloading and the buffers of waiting lookups left only 20 to 60 MB of
headroom. Two of its six runs also stalled for 5 s, for a cause that I did not find. The leader now collects 0.5 to 1.3 times a second.
`Store.ShrinkCache` gives memory to connections without leaving the heap.

**A generation of 45% of the cache** instead of a third lowered compaction from 22 to 17 MB/s. It was not kept, because two of them would leave no room for clean records.

## Ruled out by the profile

| Candidate | Bound on its gain |
| --- | --- |
| No lookup before a write that replaces a value | 1.3% of the process, nearly all of it cache hits |
| Libraries that all Lua interpreters share | 1.5%. The interpreter's other 5% are spread over its instructions and call frames. |
| Prefetching the filters of all levels | 1.5% |
| A filter in front of the overlay | 1.3% |

## Not built

- **Effects that patch a value** would help strings most: a purchase there rewrites 5 KB, and compaction writes 2,000 bytes an operation against under 600 for hashes.
  I estimate 15% for that shape, and nothing for hashes. Followers cannot read while they apply, so patches would have to be stored as merge operands. The record cache, both
  readers, snapshots, transfers and backups would all have to resolve them.
- **Direct I/O for most misses,** with a page cache that rarely changes, would save the allocation and reclaim of pages and raise the hit rate: about 6% of the machine
  under uniform access. It would warm a cold or skewed shard several times more slowly.
- Blocks of 2 KiB.
