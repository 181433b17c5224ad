# A script could hold a gigabyte of error messages

**Found by** an independent test of the limits.

**Symptom.** A node with `--memory 256MiB` reached 1.2 GB.

**Cause.** `error`, `assert` and `redis.error_reply` copied their argument without reserving memory, so the heap was measured too
late.

**Fix.** They reserve it. The process's allocations are also sampled every 5 ms of a script, whatever it has reserved, and the
sample includes Go's stacks.

**Test.** `TestMemoryLimitCountsErrorMessages`.
