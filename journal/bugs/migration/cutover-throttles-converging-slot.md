# With slow syncs, a cutover refused writes although its destination kept up

**Found by** an independent test of the [throttle before a cutover](cutover-drains-large-round.md), which had caused it. With syncs of 50 ms, 1,158 writes failed in four moves, whose pauses were no shorter.

**Cause.** On such disks every round takes over 100 ms, and the rule blamed the writes.

**Fix.** The round must take 200 ms.

**Cost.** That only moves the limit: disks with syncs of about 100 ms still get the throttle, where their pause would approach 500 ms.

**Test.** `TestRoundThatALaterHoldCanDrainIsNotThrottled`.
