# The TTL of a large `SET` ran before its value was visible

**Found by** an independent test of the core. During a `SET` of 30 MiB with `PX`, readers got the previous value for 0.5 to 1.1 s, and the new one lived that much less than its TTL.

**Cause.** A multi-entry write computed its expiry at its start, but takes effect with its last part.

**Fix.** `CommitPart` reports the time that has passed, and a relative TTL moves by it. That covers `SET`, `SETEX`, `PSETEX` and `RESTORE`, and the commands that set the TTL of a field after they have deleted many expired ones.

**Cost.** One more write of the key record in the last entry.

**Tests.** `TestTTLOfAMultiEntryWriteCountsFromItsLastPart`, `TestFieldTTLCountsFromTheLastPartThatDeletesExpiredFields` and `TestCommitPartReportsTheDelaySinceTheStartOfItsCommand`.
