# After `trust-disks`, a copy of a disk could reuse the proof of a clean shutdown

**Found by** an independent test of disk faults on real processes.

**Symptom.** A and B stopped cleanly as each other's witnesses, and B's disk was copied. B and C resumed with a truthful `trust-disks` and
acknowledged a write. When B returned with the copy while C was down, A and B proved each other and served the old value.

**Cause.** The proof is safe only if no process starts Raft from that disk without the witness (`clean-shutdown.md`). `trust-disks` did
exactly that.

**Fix.** The proof is removed. The alternative, a `trust-disks` that refuses while the witness is silent, would have left an intact majority
with only `force-recovery`. Records that 0.3.0 stored are ignored. Probes still carry the incarnation, so that a witness of 0.3.0
invalidates its record during an upgrade.

The cost is a promise: a clean reboot beside a dead machine now needs `trust-disks`, as a power failure does.

**Test.** The fault "old copy after trusted disks" of `TestSimulationWithCleanShutdowns` failed 5 of 200 schedules before the fix.
`TestCopyOfACleanShutdownDoesNotVote` and `TestCopyOfACleanShutdownDoesNotElectItsWitness` now include `trust-disks`. The tests and mutants
of the witness protocol went with it.
