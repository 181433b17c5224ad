# A migration neither progressed nor rolled back while the source leader's store stalled

**Found by** an independent test of the core with disk faults, once.

**Symptom.** With every read of the source leader's store blocked, `migrate` stayed in `connecting` for the 75 s of the test.

**Cause.** An export estimates the size of its slots, which reads tables, before it starts its timer. The leader did not hand over for a stalled read.

**Fix.** Such a leader now hands over, and its successor drives the export. The same migration succeeded after 9 s. The estimate [has a timeout](stalled-estimate-blocks-rollback.md) too.

**Test.** `TestIdleLeaderWithAStalledReadHandsOver` covers the handover.
