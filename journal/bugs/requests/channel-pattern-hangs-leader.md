# A read-only user could hang a leader with a channel pattern

**Found by** an independent test of the limits. `PUBSUB SHARDCHANNELS` with a pattern of 50 KB and a channel of 100 KB occupied every worker.

**Cause.** Matching can take quadratic time, and ran on a worker without a limit.

**Fix.** One such search runs at a time, outside the workers, and fails after 2 s. `CONFIG GET` and `COMMAND LIST` had the same mistake, and refuse patterns above 4 KiB.

**Test.** `TestCostlyPatternsAreRefused` in `internal/server`.
