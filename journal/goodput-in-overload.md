# Goodput in overload

Through a router a shard keeps 92% of its closed loop's rate when 10,000 connections offer 1.5 times that. Directly it keeps 65 to 78%, and misses the target of 90% (T15).

## Method

Earlier figures divided the goodput by the offered rate, which cannot exceed 67%, or by the capacity of another day. The load `overload` of `test/fullsize/measure.py` now offers 1.5 times the rate of the
closed loop directly before it, to three of the four slots. Each run lasted 3 s on a quiet machine.

## Profile

| Leader, directly, on a loaded machine: µs for each served operation | 512 connections | Overload |
| --- | --- | --- |
| Commands, with their misses | 41 | 49 |
| Sending replies and refusals | 10 | 19 |
| Polling, receiving and queueing | 4 | 10 |
| The rest | 25 | 36 |
| Sum | 80 | 114 |

That run refused 0.7 requests for each that it served. A refusal needs a receive and a send, which the roofline puts at 13.8 µs. With 90 µs for an operation, a node that answers all of 1.5 times its capacity can therefore
serve at most 91% of it: 90 g + 13.8 (1.5 - g) = 90. The target leaves nothing for the queue, or for the cache misses on 10,000 connections.

## Attempts

| Variant | Closed loop, thousand ops/s | Goodput | Share, % | Longest answer, ms |
| --- | --- | --- | --- | --- |
| Directly | 38.6, 41.6 | 25.0, 32.3 | 65, 78 | 391, 397 |
| Refusals after 400 ms instead of 300, so that connections resend less often | 37.5, 42.0 | 30.7, 32.4 | 82, 77 | **518**, 465 |
| The record cache keeps the 40 MB that it gives to the connections | 33.0, 41.2 | 28.3, 31.7 | 86, 77 | 412, 403 |
| Through a router (one run) | 60.6 | 55.7 | 92 | 471 |
| The same with refusals after 400 ms (one run) | 60.9 | 58.3 | 96 | 475 |

Neither is kept. Each gained in one of two runs, by as much as equal runs differ. The first breaks the bound of 500 ms, and the second that of `--memory`.

## The other missed targets

| Target | Figure | Roofline | Profile and attempts |
| --- | --- | --- | --- |
| T13 | 33,000 to 42,000 ops/s directly, and 61,000 through a router (p99 40 to 43 ms) | 136,000 and 240,000 | [leader-cpu.md](leader-cpu.md), five variants; [extents.md](extents.md) |
| T22 | 84 to 113 µs directly, and 53 to 55 through a router | 26 and 15 | the same |
| T23 | 254 to 389 µs | None was computed, since wakeups dominate. The prototype's leader alone takes 154, and this one 162 to 272. | [event-loop.md](event-loop.md#changes), [the pacing delay](leader-cpu.md#the-pacing-delay) |
| T24 | 22,000 ops/s directly, and 19,000 through a router, at 92 and 123 µs | 15 µs | [pipeline-preload.md](pipeline-preload.md) |

A further profile of 512 direct connections was as flat as the earlier ones: commands 52%, half of which are misses, replies 13% and polls 5%. No function of slotkv had over 2.1% by itself.
