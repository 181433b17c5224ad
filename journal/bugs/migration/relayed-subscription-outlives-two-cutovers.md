# A relayed subscription had a gap after its slot had left and returned

**Found by** the simulation.

**Cause.** A feed that was descheduled through two cutovers sent the next message before the change of ownership, which would have ended the subscription.

**Fix.** Each message has its slot's epoch, and the feed sends a heartbeat before one of a newer epoch.

**Test.** `TestFeedSendsTheOwnershipBeforeAMessageOfANewerEpoch` in `internal/server`.
