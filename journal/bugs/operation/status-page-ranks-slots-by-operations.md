# The status page ranked slots by operations

**Found by** an independent test of the status page in a browser. Nine slots with cheap reads had "100% of the load", and a slot with costly scripts was absent.

**Cause.** The page counted operations, while `top` and the plans weigh their cost.

**Fix.** It uses the planner's measure, and shows it beside the operations.

**Cost.** None.

**Test.** `TestSlotsAreRankedByTheirCost`.
