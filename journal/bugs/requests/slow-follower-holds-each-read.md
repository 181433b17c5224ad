# A slow follower held each read of a pipeline in turn

**Found by** a reading of the code, and then a test with a follower whose apply is blocked.

**Symptom.** Each read on another slot waited for the full timeout before its redirect.

**Cause.** A wait for the leader's commit index that timed out left no trace, so the next read began another.

**Fix.** The reads that had arrived by such a timeout are redirected at once.

**Test.** `TestPipelineWaitsOnceForASlowFollower`.
