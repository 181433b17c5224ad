# `trust-disks` exited with 0 although it resumed nothing

**Found by** an independent test of the operator's tools.

**Cause.** The command printed the replicas that still wait, and its exit code ignored them.

**Fix.** It exits with 1 if it resumes none and at least one waits. A partial result still exits with 0, because the resumed replicas may be a majority.

**Test.** `TestZeroedLastSegmentResumesOnlyIfTornLogsAreAccepted`.
