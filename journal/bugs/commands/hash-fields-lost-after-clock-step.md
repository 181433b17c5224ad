# After the leader's clock had been ahead, `HSETEX` acknowledged fields that could not be read

**Found by** an independent test with a stepped clock.

**Symptom.** Fields with a short TTL were absent at once, also on the next leader.

**Cause.** `HLEN` stores the time up to which it has counted expired fields, so that they never return. That time also hid the
fields that were written later.

**Fix.** Before `HSETEX`, `HGETEX` or `HEXPIRE` sets an expiry below that time, it deletes the counted fields and clears the time.
That one command takes as long as their deletion.

**Test.** `TestFieldWrittenAfterTheClockStepsBackIsReadable`.
