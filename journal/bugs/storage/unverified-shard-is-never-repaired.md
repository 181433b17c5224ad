# A shard that served from an unverified store never replaced its dead replica

**Found by** an independent check of the rule that copies stay unverified, before its release.

**Symptom.** At the first start after an upgrade, one replica was dead and another had lost its store. The spare of `replica replace` stayed a learner, and migrations and backups failed.

**Cause.** An unverified learner gets no vote, so the dead member was not removed. No store was accepted while that member did not answer.

**Fix.** A dead member does not count once it is being replaced and every listed peer has a copy of the store.

**Cost.** The replaced replica can no longer refute the store if it returns.

**Test.** `TestDeadPeerCountsUntilItsSuccessorHasACopy`.
