# Pipelined writes are bound by cache misses

## Problem

With the write-back cache, `SET` at pipeline 16 ran at 198,000 a second and 21.7 µs of CPU on six cores. The
durable peer reaches 168,000 on a quiet machine, so T4 needs about 500,000, or 12 µs with every core busy. The
profile had one load, of a record's header, at 12% of the leader and 19% of a follower: about 750 ns a miss in this
virtual machine. Apply and the release of the overlay took 2.8 µs a write on the one goroutine that every commit
waits for.

All figures are from `slotkv bench --workload set --connections 256 --pipeline 16` with 500,000 keys, three nodes
on six cores of a shared host whose other cores were overloaded. Repeats differ by 10% or more.

## Changes

| Change | Its own gain |
| --- | --- |
| Prefetch 16 lookups at a time in apply, in three passes: slot, bucket, record (8358cb8) | Follower apply in the storage benchmark: 1.9 to 0.8 µs, together with the prefetching in checkpoints and eviction. |
| Parse a pipeline twice, to prefetch its keys; keep small overlay buffers with their slot, so that a release is one store (6048b0c) | With the row above: 198,000 to 331,000 a second, 21.7 to 14.7 µs, one run each. The series that was to separate these three was invalid, because it ran against one leftover cluster. |
| Write tables in blocks of 256 KiB instead of one block a call (e6ac457) | None measurable end to end: 315, 313, 314 against 311 and 313 thousand. Kept, because it divides the system calls of a checkpoint by about 30. |
| Propose a batch at 128 KiB instead of 1 MiB, so that apply overlaps the next replication | 315, 313, 314 to 317, 370, 358 thousand. p99.9 rises from 34 to 39 ms to 41 to 54 ms. On tmpfs: 387 and 361 to 389 and 403. |
| Transparent huge pages for the segments (bb77d42) | None: 315, 313, 314 with and 314, 315, 302 without. Most segments reused small pages, but slabs of 16 MiB that were dropped and advised before use gained nothing either: 384 and 353 against 387 and 361 on tmpfs. Removed. |

## Where it stands

A run of 40 s, through checkpoints and compaction, gave 294,000 a second at 16.1 µs; runs of 6 s gave 317,000 to
370,000. **The target is missed.** At 14.7 µs the leader took 9 µs and each follower 2.7 µs. The leader's profile is
flat: system calls 22%, prefetches 7%, the committer's mutex and copy 9%, lookups 10%, the overlay 6%, the second
parse 3%. Without a disk the rate is 15 to 25% higher, so the limit is the CPU. The next steps would be to
append a whole pipeline to the batch under one lock, and to let the overlay refer to the entry instead of copying.

## Pacing checkpoints

All three replicas reach the checkpoint threshold at the same entry, so unpaced checkpoints take three cores and
the disk at once. A checkpoint now runs only twice as fast as the next generation grows. Open loop, 100,000 writes
a second for 9 s, alternating; p99.9 in ms:

| Paced | Unpaced | No checkpoint (100,000 keys) |
| --- | --- | --- |
| 63.5, 15.9, 15.2 | 28.9, 19.5, 19.7 | 21.0, 11.3, 8.38 |

The first round was slow in all three settings, and its paced run is unexplained. In the other two, pacing removes
about half of what a checkpoint adds to the tail. The pacing of compactions was not measured by itself.

## Second round: shared cache lines and prefetches

Measured in this virtual machine with a pointer chase and a ping-pong: a miss costs 170 ns in 8 MB, 360 ns in 64 MB
and 560 ns in 512 MB, and a line that another core wrote costs 90 to 280 ns. So every shared line that a write touches
is 2% of its 12 µs, and the roofline is the number of lines, not of instructions.

Commits were built in sequence and run alternately on an idle machine with ext4, three times for 4 s. The same binary
varies by 15% there, so only the first gain and the sum exceed the noise. The profile's shares, of six cores, are steadier.

| Build | 1,000 SET/s at pipeline 16 | CPU µs | In the profile |
| --- | --- | --- | --- |
| 77fc1be | 374, 497, 438 | 14.7, 11.0, 12.5 | |
| the changes of [go-scheduler.md](go-scheduler.md) | 451, 456, 434 | 12.1, 12.1, 12.8 | |
| A stripe of the open batch for each processor, instead of one mutex and buffer | 428, 542, 489 | 12.9, 10.2, 11.4 | `addEffects` without the proposal: 4.3 to 1.8% |
| Prefetch in the checkpoint's sort and before the throttle; no lock of a closed channel in `GetReplica` | 435, 529, 546 | 12.6, 10.4, 10.1 | sort: 3.8 to 0.8% on three replicas; channel 0.5% |
| `SET` copies only the old record's metadata | 441, 541, 583 | 12.5, 10.2, 9.4 | not visible at 256 B |
| Prefetch the overlay's real buffers, and a record in full only if it is replaced in place | 476, 505, 573 | 11.5, 10.9, 9.6 | `Overlay.Add`: 4.0 to under 1.4%; apply 6.3 to 5.5% on each replica |
| Profile-guided optimization; not kept | 434, 583, 596 | 12.4, 9.4, 9.2 | |
| Batches of 224 KiB instead of that; not kept | 470, 585, 591 | 11.5, 9.3, 9.1 | |

- The last two rows look like 4 to 15%, but in their fast runs the unchanged load generator was faster by as much.
  With a `default.pgo` the first build took 40 s on 32 cores, against 8 s without, and tests build several variants.
- **Huge pages again.** They cut the pointer chase from 560 to 340 ns, but the first touch of one took 10 ms.
  `MADV_COLLAPSE` on running nodes gave 249 and 390 against 277 and 358 thousand on a busy machine. Not built.
- **Garbage collection** was under 2% of the profile, so its settings were left alone.

What remains, as shares of six cores: apply on three replicas 18%, checkpoints 15%, execution on the leader with its
prefetches 24%, client sockets 9%, replication 13%, idle 10%.

## Unpipelined writes are bound by the commit cycle

256 connections form two groups that commit alternately, so the rate is 128 divided by the cycle. Temporary
timestamps, medians in µs after the proposal, at 108,000 a second: followers have the entry at 200, the first has
synced it at 590, the leader reads the acknowledgement at 770 and commits at 870, apply ends at 990, and the next
proposal is at 1,020. Three concurrent writers need 350 for a bare write and `fdatasync` of 40 KB. The leader spends
30 µs on an operation, 13 of them in the kernel's send and receive.

Ten alternating runs of 2 s on an idle machine, 200,000 keys, one binary with switches:

| Variant | Mean and range, 1,000 SET/s |
| --- | --- |
| Resolve after the apply, then propose | 129 (120-137) |
| Propose the next batch at the commit, resolve after the apply (0aea928) | 128 (120-135) |
| **Resolve and propose at the commit** (c48f09b) | 135 (126-144) |
| The first, with two writers of replies instead of four | 128 (120-135) |
| The first, with the leader reading acknowledgements in system calls, and two more processors | 120 (112-129) |

The second row was a wrong guess: a shorter cycle is useless while the replies leave no earlier, because those
clients miss the next batch. The third beat the second in all ten pairs. It needed three guards. The overlay is
released by the apply, no longer by the confirmation, which a later read may now precede. A cutover's hold waits for
the apply. And only the next entry to apply is confirmed early, after the ownership check that its apply will make, so a
slow apply still slows clients, and that check still precedes every acknowledgement.

Returning a connection's execution memory to its pool before the wait, with a prefetch in the reply writer, gave
140, 116, 130 against 132, 113, 138 thousand, and 28.6, 36.5, 32.0 against 31.5, 37.6, 30.0 µs: no gain beyond the
noise. It stays because a waiting connection now holds only its replies.

## Result at fb2e8e6

Idle machine, three alternating runs of 5 s; thousands a second. The last column is one run of 120 s.

| | fb2e8e6 | 77fc1be | Durable Valkey | Ratio | Sustained |
| --- | --- | --- | --- | --- | --- |
| SET | 113, 137, 128 | 121, 120, 116 | 51, 49, 51 | 2.5 | 136 |
| SET, pipeline 16 | 471, 512, 579 | 471, 467, 497 | 194, 186, 201 | 2.6 | 467 |
| purchase | 109, 109, 112 | 95, 96, 103 | 28, 26, 30 | 3.9 | 81 |
| GET (2 s) | 265, 249, 223 | 255, 248, 256 | | | |
| GET, pipeline 16 (2 s) | 1,827, 1,806, 1,577 | 1,858, 1,855, 2,013 | | | |

**T4 is still missed.** The medians rose by 7, 9 and 14%, and only the purchase's ranges do not overlap. Valkey was
17% faster than in the previous comparison. The sustained purchase is 2.9 times Valkey's short run; it writes ten million
new keys, so each receipt is looked up in Pebble and compacted, but that run was not profiled. Pipelined GET was lower in all
three pairs. Four more pairs on a busy machine with 200,000 keys did not repeat that: 1,650, 1,703, 1,610, 1,493 against
1,419, 1,557, 1,549, 1,581.
