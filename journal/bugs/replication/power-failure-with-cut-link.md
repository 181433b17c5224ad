# After a power failure, one failed link kept a shard down

**Found by** an independent test with recorded histories. All three replicas rebooted while the link between two was cut. The shard answered
`UNAVAILABLE` until the link healed.

**Cause:** a rebooted replica needs the positions of all other voters. Only a leader relayed that probe, and the third replica could not become one alone.

**Fix:** without a leader, the first voter that answers relays the probe. The proof is the same: every other voter answers this attempt's request itself.

**Cost:** beside a silent voter, an attempt without a leader takes up to 2 s instead of 1 s.

**Test:** `TestGroupResumesAfterAPowerFailureWithOneFailedLink`, and `TestSimulationWithRestartFaults`, which combines the fault with old disks.
