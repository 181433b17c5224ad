# Keys that expired in the same millisecond took quadratic time to delete

**Found by** an independent test of the commands.

**Symptom.** 600,000 such keys of one slot took over 60 s.

**Cause.** Each sweep started at the beginning of that millisecond, and passed the tombstones of all earlier sweeps.

**Fix.** A sweep resumes at the first entry that the last one left. One more listing starts at the beginning before the horizon
moves on.

**Test.** `TestSweepOfKeysWithOneExpiryResumesAtAKey`.
