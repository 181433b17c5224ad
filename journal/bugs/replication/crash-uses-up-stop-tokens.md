# A crash in the first seconds after a clean stop stopped the shard

**Found by** an independent test of restarts beside a dead machine.

**Cause.** The first process claimed the tokens at once, and then probed the silent voter for seconds. The next process counted as another claimant, even with a valid durability marker.

**Fix.** The processes on one host share their incarnation, in a file beside the marker, until one starts Raft. The disk may run on another host between two of them, so any other claimant now voids a token.
A holder of 0.5.0 does not do that. Its tokens are odd and the new ones even, and a record with an odd one is claimed by each process anew.
A process with both tokens also starts its marker at once, without a vote floor.

**Cost.** A stray copy that probes the witness voids the record. A power failure in those seconds still needs `trust-disks`, as any other does.

**Test.** `TestCrashesAfterTheClaimsUseUpNoToken`, `TestKeptIncarnationProvesNothingAfterARunOnAnotherHost`, `TestNodeResumesAfterItsFirstProcessSinceACleanRebootHasEnded`, and the variants `NO_CONTEST` and `LASTING_INCARNATION` of `spec/clean_stop.pml`.
