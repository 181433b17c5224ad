# A `ONCE` token expired while its large transaction committed

**Found by** an independent test of migrations and large writes.

**Symptom.** Four clients each sent `ONCE` with a TTL of 1 s in a `MULTI` of 25 MB. A retry right after the reply to `EXEC` was applied again.

**Cause.** The TTL restarted before the commit. A spilled commit waits for the slot's older ones and replicates its effects twice, which took longer than the TTL.

**Fix.** After its last part, a spilled commit restarts the TTL again, under the same locks. That costs another write of each token. If the leader changes first, the token keeps the earlier expiry.
A slow commit of a single entry [had the same result](once-token-expires-in-large-entry.md).

**Test.** `TestOnceTokenExpiryStartsAfterASpilledCommit`.
