# An interrupted rewrite of a hash did not schedule its cleanup

**Found by** a review of the [fix of mass expiry](bug-expired-fields-block-tag.md).

**Symptom.** In a unit test, the first part of a rewrite was committed without a request for a sweep. After an interruption its members would use disk space until the next sweep of the slot.

**Cause.** Only a part that was committed for its size requested the sweep, and not one that released the locks during a long read. Set operations use the same code.

**Fix.** Each such part with effects requests it.

**Test.** `TestFirstPartOfARewriteSchedulesItsCleanup`.
