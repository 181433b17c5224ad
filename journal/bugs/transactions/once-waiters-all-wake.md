# Every push ran all waiters under ONCE

**Found by** an independent test of the stock clients. With 900 workers in `ONCE ... BLPOP`, a queue was 202 times slower.

**Cause.** Each waiter heads the queue of its own token, so it ran, and then watched all its keys.

**Fix.** A waiter watches only the keys whose queues it heads. It also joins the queue of a repeated key only once.

**Test.** `TestPushRunsOnlyTheFirstWaitersUnderOnce` in `internal/server`.
