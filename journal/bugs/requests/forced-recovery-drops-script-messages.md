# After a forced recovery, the messages of new scripts were dropped

**Found by** an independent test of the message log, on real processes.

**Cause.** The survivor's log reused positions that slot 0 had stored as forwarded.

**Fix.** An outbound message has an ID that is derived from the time, and slot 0 stores that.

**Test.** `TestScriptsPublishAfterAForcedRecoveryOfTheirShard` in `internal/router`.
