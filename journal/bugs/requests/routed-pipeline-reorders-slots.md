# Through a router, a pipeline's commands on different slots run in any order (open)

**Found by** a review of the documented limits. A later write is visible while an earlier one waits for its paused shard.

**Cause.** Each slot has its own queue.

**Tried.** Each request waited for all earlier ones, as `PUBLISH` does. With two shards and a round trip of 2 ms, a pipeline of 2,000 `INCR` then took 3.2 to 3.3 s instead of 0.07 to 0.17 s,
and 1,317 to 1,441 of them were refused, in three runs. Longer deadlines would [make go-redis resend it](../../router-connections.md#deadlines).

**Why no rule has both.** Take `SET {b}data`, `SET {a}flag` while the shard of `b` is down. If the second runs, the order is broken. If it waits or is refused, a failed shard
[costs the requests of a healthy one](outage-refuses-pipeline-on-healthy-shard.md). ioredis, node-redis and valkey-go send unrelated requests in exactly that form.

**Test.** `routed_pipeline_reorders_slots.py` in `test/knownbugs`.
