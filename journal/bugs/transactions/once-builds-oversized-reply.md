# `ONCE` built 64 MB of a reply that it could not store

**Found by** an independent test of the limits.

**Symptom.** `ONCE` of `SRANDMEMBER` with a huge negative count ran for over 40 s.

**Cause.** `ONCE` cannot stream a reply, and checked its limit of 8 MB only afterwards.

**Fix.** The command ends at the first megabyte beyond that limit.

**Test.** `TestOnceEndsAnEndlessReplyAtItsOwnLimit`.
