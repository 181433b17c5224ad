# A plan that ended under a fast clock suspended the automatic mode

**Found** by a reading of the code.

**Cause.** The cooldown and the rule of one plan for each window lasted until the correct clock reached the recorded time.

**Fix.** A time far in the future counts like one far in the past.

**Test.** `TestPlanFromAFastClockDoesNotSuspendTheAutomaticMode`.
