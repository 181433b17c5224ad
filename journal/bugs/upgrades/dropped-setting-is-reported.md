# `settings` reported a change that was not stored

**Found by** an independent test of upgrades. `--balance-replicas=false` succeeded under a leader of 0.4.0, and a replica moved after the upgrade.

**Cause.** That release ignores the field, and the command printed its request instead of the reply.

**Fix.** The command prints the stored settings, and fails if the field was dropped.

**Test.** `TestNoReleaseDropsTheSettingOfReplicaBalancing` (removed in 780ab048).
