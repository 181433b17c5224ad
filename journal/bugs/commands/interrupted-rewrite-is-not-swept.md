# The first part of a hash's rewrite requested no sweep, without a known effect on a node

**Found by** a review of the [fix of mass expiry](expired-fields-block-tag.md).

**Symptom.** In a unit test, the first part of a rewrite was committed without a request for a sweep. No leak was shown on a real node, and an independent
check found none by reading: `endMultiEntryWrite` requests a sweep after every such write, and a new leader sweeps every slot.

**Cause.** Only a part that was committed for its size requested the sweep, and not one that released the locks during a long read. Set operations use the same code.

**Fix.** Each such part with effects requests it. On a node, that request appears to be redundant.

**Test.** `TestFirstPartOfARewriteSchedulesItsCleanup`.
