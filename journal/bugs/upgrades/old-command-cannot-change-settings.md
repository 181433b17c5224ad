# The command of 0.4.0 could no longer change a setting

**Found by** an independent test of upgrades, after `settings --balance-replicas=false`.

**Cause.** The controllers compare the stored settings with those that the command has read, and 0.4.0 cannot send that field.

**Fix.** A request that does not change the field keeps its stored value.

**Test.** `TestNoReleaseDropsTheSettingOfReplicaBalancing` (removed in 780ab048).
