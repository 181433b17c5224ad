# `rebalance` and `shard drain` said that a lost plan continues

**Found by** an independent test of the core.

**Symptom.** After the controllers had lost their state, the waiting command printed "stopped waiting, and plan N continues" a minute later.

**Cause.** It treated the refusal of an unknown plan like an outage of the controllers.

**Fix.** That refusal ends the wait at once, with an error that says to repeat the command.

**Test.** `TestRebalanceReportsAPlanThatTheControllersHaveLost`.
