# A `ONCE` token expires while its log entry commits (open)

**Found by** an independent check of [the fix for spilled commits](bug-once-token-expires-during-spilled-commit.md).

**Symptom.** 16 clients each sent `ONCE` with a TTL of 1 s in a `MULTI` with one `HSET` of 25 MB. In two runs, 14 and 15 immediate retries applied again.

**Cause.** The expiry is fixed at the end of the execution, and only a spilled commit extends it. A transaction does not spill if one record has over half
of its effects. Any other commit that is slower than the TTL has the same result.

**Tried.** No fix was attempted. The manual now says that the TTL can include the commit.

**Test.** The known bug `once_token_expires_in_large_entry`.
