# In overload, the waits of one pipeline added up to seconds

**Found by** `slotkv bench --overload-connections 10000`. The p99 of answers and refusals was 410 ms, and the slowest took 2 to 3 s.

**Cause.** A turn ends after 2 ms or 64 KiB of replies, and the rest of the pipeline queued again for up to 400 ms. A login needs several turns.

**Fix.** Once a pipeline has waited 50 ms in a long queue, its next 16 turns share every second turn of the node. A router marks the rest of such a batch.
On a loaded machine, one run each, the slowest direct answer fell from 2,294 to 635 ms and the slowest refusal from 2,130 to 508. The p99.9 is 451 and 428 ms.
Through a router, whose own delay with 10,000 connections is about 60 ms, the p99 was still 512 ms. So a queue of 6,000 requests refuses after 300 ms.

On a quiet machine the slowest direct request then took 403 to 444 ms. Through a router the p99 was 291 to 463 ms, and **the slowest still took 483 to 1,122 ms**. The cause was not traced.

**Test.** `TestWaitsOfAPipelineDoNotAddUpInOverload`.
