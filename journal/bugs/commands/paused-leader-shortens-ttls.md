# A leader that was paused with its clock shortened its first TTLs

**Found by** reading, and reproduced on real processes with a preloaded library that stops the clocks.

**Symptom.** Locks that were requested during a pause of 5 s expired 4.9 s early.

**Cause.** The queued commands ran before any follower's response could show the pause.

**Fix.** The leader [postpones the unconfirmed expiries](../../agreed-time.md#commands-that-precede-the-first-response) when its clock is corrected.

**Test.** `TestLockThatIsRequestedDuringAStopOfTheClockLastsItsTTL`.
