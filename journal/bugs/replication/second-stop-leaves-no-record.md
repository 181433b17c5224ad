# A second clean stop in the first seconds after a reboot left no record

**Found by** an independent test of restarts beside a dead machine.

**Cause.** The process had used up the tokens, but only a running member gets new ones.

**Fix.** The stop waits until the replica has resumed, or has found that it cannot.

**Cost.** Such a stop takes up to 8 s longer.

**Test.** `TestNodeResumesAfterItsFirstProcessSinceACleanRebootHasEnded/reboot`.
