# A request across slots saw a key alive, and one with a later deadline expired

**Found by** an independent test that paused one shard for 100 ms. With equal deadlines and no fault, 7 of 150 rounds saw only one key.

**Cause.** Each part used its own time. Locks and validation notice writes, but a key expires without one.

**Fix.** Each part reports its time and the first deadline that it has read. The router and the decider repeat an attempt whose parts share no instant.
One time for all parts was rejected: the sweeper may have passed a time in the past, and one in the future would end leases early.
That [starved some requests](expiry-starves-request-across-slots.md), which now lock their tags first.

**Test.** `TestPartsShareAnInstantWhileKeysExpire` in `internal/router`.
