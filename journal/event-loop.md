# Polling and committing on one timer

Below capacity a node polls every 1 to 3 ms and its requests share a commit; a loop for each core was not built.

## Problem

At the mean load, commands were a third of the leader's time. The rest was wakeups, commits and sockets (T23). Through a router each follower's read also needed
a round to the leader, and the three replicas took 373 to 471 µs an operation.

## Why there is no loop for each core

| Leader's profile, saturated, shape `mixed` | Routed, % of 54 µs | Pooled, % of 100 µs |
| --- | --- | --- |
| Commands with Lua and misses | 47 | about 60 |
| Joining the batch, and deduplication | 8 | 2 |
| Checkpoints, compaction, apply and log | 19 | 9 |
| Sockets, parsing and replies | 7 | 13 |
| Tag locks | 1.2 | below 1.2 |
| Go's scheduler | 3 | 1.4 |

A loop for each core, or one object for each tag in place of the lock table, can remove little of this. T22 needs 45% less, which only the first and third rows can give.
An asynchronous read through `io_uring` (e393cd9d) costs as much as the present miss. The leader is at 3.5 to 4 times the roofline, which was computed for the cheaper shape `hash`.

## Changes

| Change | Result |
| --- | --- |
| Paced polls, one flush for the running requests, and streams that run on the polling goroutine | 100 cached players on tmpfs, one run each: leader and followers from 132, 27, 26 to 73, 11, 10 µs; p50 from 0.5 to 3.0 ms. The parts were not measured separately. |
| A router keeps its reads on one replica | Routing by latency left any follower that paced, so none did. Full size, one run: followers from 87 and 119 to 38 and 52 µs, the leader from 127 to 154. |
| A router sends a burst of results on several goroutines | Two alternating pairs: 63,100 and 55,800 ops/s against 50,400 and 51,000; p99 96 and 111 ms against 212 and 188. |
| 32 MiB of ballast in the router's heap | The collector was 17% of its profile. 42 to 49 µs against 47 and 53, not alternating. |

With all changes of 0.5.0, three alternating runs against e1a1a4f6 took 194, 271 and 181 µs against 276, 465 and 342. So the median misses 190, at 43% less.
Six nodes on four cores took 88, 88 and 90 against 136, 144 and 137.

**Saturated pooled connections did not gain, and may have lost:** 34,700, 34,900 and 34,000 ops/s against 41,900, 32,900 and 40,100. The newer store had taken
several times more writes since its load, and the cause was not traced. Cached keys are unchanged. The routing storm's p99.9 was 70, 65 and 70 ms against 56, 105 and 54.

## What did not work

- Ending the pacing when one window of 100 ms lacked commands: a slow commit ended it, and the full-size load was hardly paced. The slack now accumulates.
- Sleeping is not enough for a paced poll, because each arrival wakes the runtime's poller. Disabling a nested `epoll` set [lost an event](bugs/requests/last-paced-poll-loses-event.md) at first.
- Seven workers wait for the mutexes of the four slots on average. Spinning on them, with a separate one for tag locks and full batches proposed outside them
  (the commit "Spin on the mutexes of a slot, for comparison"), gave 58,600, 64,100 and 65,700 ops/s against 65,000, 62,800 and 73,600.
- Ten or twelve processors on four cores gave no more pooled throughput.

Through a router the leader uses only 3.1 of its 4 cores, and writes queue for over 100 ms. That is the next bottleneck to trace.

## Overload

Nothing was changed for T15. With 10,000 connections that offered 70,000 ops/s to three of the four slots through a router, the goodput was 47,900 after a closed loop of 52,800.
That is 91% at 1.3 times the capacity, in one run. The slowest answer took 803 ms and the slowest refusal 606; on a busier machine, 1,827 and 672. Direct connections have no figure.
