# The copy of an unverified store counted as verified

**Found by** an independent test of replication and disks, by reading.

**Symptom.** A leader in fallback rebuilt a peer, which then confirmed it. An intact replica that returned later was discarded as diverged.

**Cause.** Every restore marked the store as verified, also from a salvage.

**Fix.** The offer of a snapshot says whether its source is unverified. The recipient then records `UNVERIFIED-COPY`, which confirms no store and counts in no majority. A salvage inherits the state of its own store.
The stores are accepted once every member answers and none has a store of its own.

**Cost.** Two optional JSON fields. A recipient of 0.5.0 ignores the first, and a leader of 0.4.0 or 0.5.0 does not send it, so their copies still count as verified.

**Test.** `TestCopyOfAnUnverifiedStoreConfirmsNothing`.
