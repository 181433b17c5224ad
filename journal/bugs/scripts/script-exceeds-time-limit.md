# A script with slow instructions ran for a multiple of its time limit

**Found by** an independent test of the limits.

**Symptom.** A loop of `tonumber` on a string of 1 MB locked its tag for 13 s.

**Cause.** The clock was read every 256 instructions, however long they took. The run clock then counted at most 10 ms of an
interval in which the goroutine had changed its thread.

**Fix.** A timer forces a check every 5 ms, and a script that lasts that long is locked to its thread. Each run costs one timer,
and each instruction one more load.

**Test.** `TestClockIsReadBetweenSlowInstructions`.
