# An unverified leader served although another store could decide

**Found by** an independent test of replication and disks.

**Symptom.** In 5 of 15 failovers a diverged replica answered reads with overwritten values, beside a verified follower. It also served after 10 s if its store differed from the only other one.

**Cause.** The fallback depended only on timers. One of 250 ms was shorter than a healthy handover.

**Fix.** The leader asks its peers. It serves only if, for 10 s, no running peer has a store of its own that the log can catch up, and that permission ends with its term.
Meanwhile it keeps its log, or the replica that could decide would need a snapshot. A store that comes directly from 0.2.0 has no fallback, and no salvage uses it.

**Cost.** Two stores that differ wait for the third replica or for `force-recovery`. The only running store waits 10 s even if the shard was serving.

**Limit.** The only running store still serves, as 0.4.0 did, because the shard promises service with a quorum of logs and one store. No local check can tell whether it is intact once 0.3.0 or later has opened it:
a store that has lost an overwrite equals one whose key was never overwritten, and the log no longer has that entry. If a differing unverified store returns, either may be the wrong one, so stepping down would not help.

**Tests.** `TestTwoStoresThatDifferWaitForTheThird`, `TestOnlyStoreOfRelease020NeedsAForcedRecovery`, and the mutant "an undecided comparison lets the store serve".
The expected failure of what remains is `only_store_serves_unverified`.
