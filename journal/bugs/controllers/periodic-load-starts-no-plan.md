# A periodic load started no plan

**Found by** an independent test as a user. With a tick every 3.6 s, the imbalance stayed between 1.40 and 1.55 without a plan or a warning.

**Cause.** The 6 s of an event restarted whenever the excess load fell by a fifth, however hot the shard stayed.

**Fix.** A shard that stays hot for 12 s is an event too, at [its next rise](ended-bursts-start-plan.md). A burst of under 6 s has left the averages by then. A change after a steady event restarts both times, so a load that has just ended starts no plan.

**Cost.** Such a plan uses the loads of one moment of the period.

**Test.** `TestOnlyALoadThatLastsOnOneShardIsAnEvent`, `TestTicksOnTopOfAMildImbalanceStartAPlan`.
