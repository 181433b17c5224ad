# A repair waits for a commit that needs the replica under repair

**Found by** an independent test of the repair of damaged stores.

**How it showed.** A follower had a damaged store, needed a snapshot and lacked room for two copies, while the third replica was down. The shard took no writes. 0.3.0 repaired it.

**Cause.** The damaged copy is deleted only after the leader has read all its data, and opening that snapshot needs a commit.

**Fix.** None. Deleting the copy after 30 s ended the outage in a trial, but can again delete the last readable copy of a key.

**Test.** `repair_waits_for_its_own_quorum`, an expected failure.
