# A drain waited forever for a standby that had died

**Found by** an independent test of the operator's tools.

**Symptom.** A second standby ran, and the report named no obstacle.

**Cause.** The list of addresses no longer had the draining controller, and nothing replaced a new member without a vote.

**Fix.** Another standby replaces such a member after the repair delay. If none can, the report of the drain says so.

**Test.** `TestStandbyThatDiesBeforeItsPromotionIsReplaced`.
