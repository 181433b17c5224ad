# A woken blocking command that waited for memory stalled its hash tag for 20 s

**Found by** a review of the longer wait for the memory lease.

**Symptom.** In a unit test, `LLEN` waited as long as a woken `BLMOVE` of a large element waited for the lease.

**Cause.** The commands of a tag yield to a woken command until it has run.

**Fix.** A woken command waits for the lease for 2 s, as in 0.3.0, and then gets `OOM`. Other requests hold no lock during that wait.

**Test.** `TestWokenBlockingCommandDoesNotOutwaitABusyLessee`, `TestWaitForTheLeaseDelaysNoOtherRequestAndNoCutover`.
