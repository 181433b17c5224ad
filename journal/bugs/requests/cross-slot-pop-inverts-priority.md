# A pop over several slots took a later key while an earlier one of the same slot had an element

**Found by** an independent test of the router, in 289 of 1,000 pops beside a transaction that pushed to both.

**Cause.** Each key was a command of its own.

**Fix.** Each attempt has all keys of its slot up to its position.
Across slots the order remains open: between two attempts, a client can push to the earlier key and then to the later one. Closing that needs a transaction over both slots.

**Cost.** Keys that alternate between slots are sent several times.

**Test.** `TestPopOverSeveralSlotsKeepsThePriorityWithinASlot`.
