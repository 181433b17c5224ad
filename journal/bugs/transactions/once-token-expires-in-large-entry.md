# A `ONCE` token expired while its log entry committed

**Found by** an independent check of [the fix for spilled commits](once-token-expires-during-spilled-commit.md).

**Symptom.** 16 clients each sent `ONCE` with a TTL of 1 s in a `MULTI` with one `HSET` of 25 MB. In two runs, 14 and 15 immediate retries applied again.

**Cause.** The expiry is fixed at the end of the execution, and only a spilled commit extends it. A transaction does not spill if one record has over half
of its effects. Any other commit that is slower than the TTL has the same result.

**Fix.** The leader remembers the commit of each token. When it finds a token beyond its stored expiry, it keeps it while that commit is pending, and for the TTL after it.
The sweeper then stores the later expiry. Holding the locks through the commit, as a spilled commit does, would have limited a hash tag to one `ONCE` for each round trip.

**Limits.** Until the stored expiry, `TTL` reports that one. A failover or a migration [needed another fix](once-token-expires-at-takeover.md).

**Test.** `TestOnceTokenOutlastsACommitThatIsSlowerThanItsTTL` and `TestTokenCommitsKeepOnlyTheTokensOfSlowCommits`.
