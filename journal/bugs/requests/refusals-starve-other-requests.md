# Refusals of overloaded slots kept all other requests from running

**Found** by reading the queue after a load test with 10,000 connections. It showed on three nodes with `GOMAXPROCS=1`, with 14,000 connections that
each repeat a script on 64 hash tags for 10 s, and 32 connections on other tags. Of their 640 requests, 433 were refused.

**Cause.** A refusal that was due went before every turn. Once refusing each connection takes 400 ms, one is always due. Requests of other slots then waited until they were refused too.

**Fix.** After eight refusals, one turn goes to a request without a key, or to a slot with at most a quarter of the queue of the slot being refused. A turn for any slot
[had been tried](../../scheduler.md#what-each-further-change-gained), and delayed the refusals. On real processes this changed little until the [number of workers](surplus-workers-only-refuse.md) was bounded.
With both, none of 2,084 requests on the other tags was refused, and the slowest took 260 ms (one run, at a load average of 200 on 32 cores).
With a second cluster on the same cores, 27 of 1,631 were refused.

**Cost.** Those turns take time from refusals. In the queue's simulation the slowest refusal rose from 663 to 690 ms. [Late refusals](overload-delays-replies.md) remain open.

**Test.** `TestContinuousRefusalsSpareOtherSlotsAndKeylessRequests`.
