# After a forced recovery, spares replaced no dead replica

**Found by** an independent test of the recovery procedures.

**How it showed.** A shard lost two replicas and was forced. It kept one copy without a time limit beside three spares, and no shard with a higher number was repaired either.

**Cause.** A replacement required two running replicas, although the survivor was the only voter. The repair loop stopped at that refusal.

**Fix.** From cluster version 4, the command says that the shard's leader reports one voter, which lifts the requirement. The loop goes on after any refusal.

**Test.** `TestSparesRepairAShardAfterAForcedRecovery`.
