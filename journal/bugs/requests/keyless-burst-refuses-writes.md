# A burst of `INFO` made a leader refuse writes

**Found by** an independent test of the scheduler's changes, before their release.

**How it showed.** 12,000 connections sent `INFO` at once to a leader on two cores with 4,000 writes a second. Three bursts made it refuse 4,798 writes; 0.3.0 refused none.

**Cause.** Delayed requests without a key got every second turn, whatever they cost.

**Fix.** They get one turn in 16, in bursts of up to 64. In one run at a load average above 300, 327 writes were still refused.

**Test.** `TestKeylessOverloadLeavesMostTurnsToTheSlots`.
