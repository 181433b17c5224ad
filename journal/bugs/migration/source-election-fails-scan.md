# `DBSIZE` and `SCAN` failed on a migration's destination while the source elected a leader

**Found by** an independent comparison with 0.3.0.

**Symptom.** The source's leader was paused after the copy. `DBSIZE` on the destination got `UNAVAILABLE` after 450 ms, and a new leader could answer 350 ms later.

**Cause.** These commands [ask the source for its outcome](scan-omits-slot-before-activate.md), and gave up sooner than a silent leader is replaced.

**Fix.** They ask up to three times. On real processes the reply now came after 0.8 s.

**Cost.** If the source has no majority, the error comes after 1.35 s. The answer cannot be known then: `Handoff` needs no consent of the destination, so it may have committed.

**Test.** `TestShardCommandsWaitForTheElectionOfASource`.
