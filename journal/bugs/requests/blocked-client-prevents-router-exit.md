# A router did not exit while a client blocked on a shard without a majority

**Found by** an independent test that sent `SIGTERM` during `BLPOP key 0`.

**Cause.** The fence's margin was computed from the zero deadline, so the fence of the cancelled wait never timed out.

**Fix.** A call without a deadline has no margin.

**Cost.** None.

**Test.** `TestCancelledWaitWithoutATimeoutEndsOnASilentShard`.
