# A router refuses a slow pipeline on a healthy cluster (open)

**Found by** an independent test of everyday use. Of 1,000 scripts of 10 ms, 824 were refused.

**Cause.** The deadline of a command starts when it is parsed. Restarting it at each answer [made go-redis resend the pipeline](../../router-connections.md#deadlines).

**Fix for redis-py.** Its timeout covers one reply, so each reply that leaves after an answer of a shard restarts the deadlines of the unsent commands.
That holds only while at most 16 KiB of its input are unread. Otherwise it may be blocked in `sendall`, whose timeout no reply restarts. An outage still ends the pipeline after one timeout.

**What remains.** Other clients, and longer pipelines of redis-py, still get refusals, which are safe to retry:

- go-redis has one timeout for the pipeline. A client without a name may be go-redis with `DisableIdentity`.
- ioredis and node-redis send independent requests on one connection. These would wait behind a slow slot without a bound, and lose their answer within 1.8 s.
- An independent test showed two more cases of redis-py. The first commands of hundreds of slots are sent at once, and the node refuses their queue (`redis_py_pipeline_over_many_slots_is_refused`).
  Input stays unread behind a command that runs alone, and beyond 1.5 MiB (`redis_py_pipeline_with_unread_input_is_refused`). Neither fix was attempted.

**Test.** `internal/router/slow_pipeline_test.go`, and the known bug `router_refuses_slow_pipeline`, whose client has no name.
