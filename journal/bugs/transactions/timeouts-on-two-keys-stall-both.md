# Deferred timeouts of clients with two keys stalled an empty key too

**Found by** an independent check of [the deferral of timeouts](timeouts-during-a-batch-stall-key.md), which had caused it.

**Symptom.** 4,000 clients in `BLPOP a 2` alternated with 4,000 in `BLPOP a c 2`, and a batch reached `c` just before their timeouts. After 15 s thousands of each kind had no reply.

**Cause.** A timeout was deferred on the first key with a ready head, the empty `a`. Each timeout of that head resumed all waiters, which were deferred on `a` again.

**Fix.** Each deferral starts at the key after the previous one.

**Test.** `TestResumedTimeoutIsNotDeferredOnTheSameKeyWhileAnotherIsServed`.
