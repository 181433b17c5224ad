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
