# A pause of the node during a disk read failed a short script

**Found by** an independent check of client histories.

**Symptom.** Scripts of a few milliseconds got the error of the time limit after a stall of 1.3 s.

**Cause.** The wait for the disk counted as wall-clock time.

**Fix.** One read counts for at most 50 ms. On a disk that is slower than that, a script can therefore lock its tag for longer
than its limit. A script is atomic, so it cannot release the lock, and a process cannot tell a slow read from its own pause.

**Test.** `TestStallDuringADiskReadIsCapped`.
