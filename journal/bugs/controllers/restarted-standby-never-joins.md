# A restarted standby was chosen and never joined

**Found by** an independent test of the operator's tools.

**Symptom.** `controller replace` did not end, after the only controller in the standby's `--controllers` had retired.

**Cause.** The standby learned the current group, but its Raft replica kept probing the configured addresses.

**Fix.** `announceStandby` passes the group to the replica.

**Test.** `TestRestartedStandbyJoinsAfterItsOnlyConfiguredControllerHasRetired`.
