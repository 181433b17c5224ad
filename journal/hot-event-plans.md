# Plans for a full-size hot event

## Problem

A plan joined all slots between two shards into migrations of up to 4 GiB, in slot order. With slots of 500 MB on disk, a hot
source got no relief until eight of them had been copied. The automatic mode also started no migration on a shard whose
latency had doubled, which is the normal state of a hot source and of a destination that has just received hot slots. And the
predicted duration was 4 to 5 times too low: it assumed 100 MB/s for each of two concurrent migrations, which shared 48.

## Decisions

- A plan by load sorts slots by load for each byte and closes a migration at 128 MiB. Small slots still share a cutover.
  Plans by bytes and drains keep 4 GiB, because nobody waits for their relief.
- Only a window's plan backs off. Transfers now pace themselves by the clients' tail.
- The estimate uses the rate of a shard and of a machine: bytes over the time in which at least one migration ran. Of a
  migration's two shards the faster is taken, because the other was not the bottleneck. Import limits cap it.

The old grouping was not measured at full size, so the gain of the first two is unknown.

## Measurements

Four shards on 12 machines of 4 cores, `--memory 512MiB`, at most 1 GB of page cache. Shard 0 has 12 full-size slots of mixed
shapes (8.7 GB, 6.2 GB on disk) and all the traffic, so the imbalance is 4. The fewest bytes that reach 1.2 are nine slots,
about 5 GB. Between runs the slots moved back to shard 0 without traffic. No answer was wrong.

| Commit | Ops/s | Moves for each shard | Duration | Predicted | Longest write |
| --- | --- | --- | --- | --- | --- |
| c09072d, automatic mode | 6,250 | 2 | 43 s to an imbalance of 1.15 | 47 s, without history | 129 ms |
| c09072d, `rebalance --by load` | 6,250 | 2 | 29 s | 34 s | 684 ms |
| | 6,250 | 4 | 41 s | 42 s | 2,130 ms |
| | 6,250 | 2 | 52 s | 42 s | 2,277 ms |
| | 6,250 | 4 | 69 s | 42 s | 13,369 ms; 28,589 operations timed out |
| c528649, `rebalance --by load` | 5,000 | 2 | 42 s | 44 s | 58 ms (107 in 20 s before it) |
| | 5,000 | 2 | 32 s | 44 s | 96 ms (94) |
| | 5,000 | 2 | 34 s | 43 s | 93 ms (77) |

In the first run the imbalance fell in steps from the sixth second on: 3.4, 2.7, 2.2, 1.9, 1.5, 1.1.

**The runs at 6,250 ops/s got worse each time, and I did not find out why.** That rate is near the capacity of a shard with
this much data (p50 was 23 ms before any migration), and each run began 20 s after 5 GB had been imported. They had no control
without a plan. The last three runs changed both the commit and the rate, so they do not show that the cause is gone.

Four moves at once were no faster than two, so the default stays. Two followers of the source sent 770 MB/s together over plain
TCP, which would carry the nine slots in 6.5 s. The plan takes five times that. A slot takes 4.4 s at best, and I have not
divided that among pacing, copying, catching up and warming. The estimate is within 30% in six of eight runs; the history
includes the slower moves back into one shard.

## The same load at 8426b75, with two shards

Seven other machines, the same 12 slots, 6,250 ops/s. Nine slots moved four times, back and forth, in one run.

| | Before | During each move | After |
| --- | --- | --- | --- |
| Longest write | 67 ms | 145, 114, 354, 101 ms | at most 124 ms |
| Write p99.9 | 65 ms | 173 ms | 89 ms |

The moves ran at 169-208 MB/s. No operation failed and no answer was wrong. The growing stalls did not recur, but the commit,
the machines and the number of destinations all differ, so their cause is still unknown.
