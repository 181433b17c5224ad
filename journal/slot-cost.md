# The load of a slot

## Problem

The planner weighed a slot by the operations on its leader. It ignored reads on followers, which routers send by default. A shard that scripts of 15 ms saturated
looked idle beside one with 3,000 `GET`s a second, and received slots. Bursts of 4 s that rotated over three shards counted as one event, and moved 8,000 slots a minute.

## The weight

| Option | Verdict |
| --- | --- |
| The existing sample of wall-clock time, one operation in 64, capped at 2 ms | Rejected by calculation. A slot of 180 operations a second has 14 samples in a window, one login costs as much as 50 reads, and the cap hides 87% of a 15 ms script. The time also grows on a busy machine, so a slot would weigh less after each move. |
| The thread's CPU clock for every request | Not built: two system calls for each request, and a goroutine can change its thread. |
| Counting work | Chosen. One more atomic addition for each request, no clock, and equal on all machines. |

The unit is a cached read, so `--min-ops` keeps its meaning, and a node of 0.4.0, which reports only operations, stays comparable during an upgrade.
The constants come from a profile of 0.4.0 with full-size players, and were not fitted again:

| Work | Measured | Constant |
| --- | --- | --- |
| Cached `GET` | 29 µs | 30 µs |
| Item read, mostly from disk | 71 µs | 45 µs more |
| Load of 2.9 GB | 197 CPU seconds on three replicas | 64 ns a byte |
| Report of progress | by its definition | 250 µs |
| Reply | estimated from the sending of a login | 2 ns a byte |

A script below 250 µs counts as one operation plus its bytes, so it can be underweighted up to eight times. A shard that such scripts overload still receives nothing,
because plans omit overloaded receivers. A streamed reply counts only the bytes that were buffered under the lock.

Followers report their totals in their heartbeats, and the controller asks for their slots only while those totals are not zero. Letting each leader collect them
would have added two calls a second to every idle shard.

## Bursts

The trigger had one timer for the cluster. It now has one for each hot shard. That alone does not suffice: a burst of 4 s stays in an average over 5 s for 9 s, and the delay is 6.
At that moment its excess has fallen to 75% of its peak, while that of a lasting load has not fallen, so a fall below 80% restarts the timer. A delay of 10 s would have
worked too, and would have made every real event 4 s longer. A burst that overloads its shard for 1.5 s still starts a plan.
