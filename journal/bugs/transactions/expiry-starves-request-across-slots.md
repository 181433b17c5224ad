# A request across slots starved if something that it read expired during each attempt

**Found by** an independent test of `HGETALL` on a hash that loses 1,000 fields a second, in a transaction with another slot.

**Cause.** [The parts must share an instant](expiry-splits-request-across-slots.md), and each ran at its own time.

**Fix.** After such a failure, an attempt first locks all its tags in the leaders' memory. Nothing can expire under the locks, so all parts then run at the time of the last lock.
Making the part with the first deadline the decider was rejected, because it fails with two such parts or with a token.

It can still fail if the shards' clocks differ by about 0.5 s or more. A transaction that watches such a slot, and has an error in another, gets `UNAVAILABLE` in place of that error.

**Test.** `TestRequestAcrossSlotsEndsWhileFieldsExpireEveryMillisecond` in `internal/router`.
