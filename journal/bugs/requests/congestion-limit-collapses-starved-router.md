# The limit of congested streams made a starved router serve almost nothing

**Found by** a test of that limit on real processes. A router with one processor, 8 shards and 4,000 busy connections ran for 10 ms of every 100 ms.

**Cause.** Pings were late because the router's goroutines waited for its own processor. A lower limit did not shorten that wait, since each refused client returned and cost as much again.
So the limit, which follows the replies of 600 ms, fell to its minimum.

**Fix.** A ping is late only beyond three times the delay of a goroutine that yields. The lateness of a timer would not do: its goroutine runs next, ahead of those that the network has woken.

| Build | Operations a second in the last 5 s of 15 | `UNKNOWNOUTCOME` |
| --- | --- | --- |
| 0.5.0, two runs | 545 to 1,578 | 1,769 and 562 |
| With the limit, two runs | 0 to 142 | 311 and 73 |
| With this fix, one run | 773 to 1,736 | 218 |

All recovered within a second of the last pause. With 1,500 connections the three served the same. The machine was busy with other work.

**What remains.** Such a router answers after up to 6 s. It can give about 1,800 answers a second, refusals included, so no order of them serves 4,000 waiting connections within 2 s.
Whether it still collapses [with 240 shards](../../where-the-time-goes.md) was not measured again.

**Test.** `TestStarvedRouterDoesNotLimitItsStream` (removed in de38e336). `starved_router_answers_late.py` shows what remains.
