# An upgrade started a plan between evenly loaded shards

**Found by** an independent test of upgrades. With one leader of 0.4.0, two shards with equal writes showed an imbalance of 1.68, and 4,500 slots moved.

**Cause.** A later leader reports its cost, one of 0.4.0 only its operations, and the controllers compared the two figures.

**Fix.** `ListComparableLoads` gives the plans, the automatic mode and the imbalance in `status` one unit: operations, while any busy leader reports no cost.

**Test.** `TestPlannerComparesOperationsBesideALeaderWithoutCosts`.
