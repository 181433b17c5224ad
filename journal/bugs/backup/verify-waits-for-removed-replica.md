# `verify` failed on a replica that had just been removed

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** 3 of 66 runs during `replica replace` timed out on a replica. A later run of 127 during 12 replacements had no failure, so the cause below is not confirmed on real processes.

**Cause.** By reading, and in a test with scripted nodes: a removed replica never applies the marker. After an earlier failed attempt, that wait used up the time for retries, although the next attempt would have had the new members.

**Fix.** The time starts again if the members have changed during the last attempt.

**Test.** `TestShardIsCheckedAgainAfterATimeoutOnARemovedReplica`.
