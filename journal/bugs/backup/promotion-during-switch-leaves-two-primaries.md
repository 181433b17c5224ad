# A promotion during a switch left two primaries

**Found by** reading the code.

**How it showed.** `standby promote` succeeded on the old primary after its switch had given it a cut. The switch then promoted the other cluster too.

**Cause.** Nothing distinguished the old primary of an unfinished switch from an ordinary standby.

**Fix.** Its state has a flag from the demotion until the last step of the switch. Storing the cut commits the switch, and the same record then refuses a seal. `--abandon-switch` overrides that, because the other cluster may be lost just then.
Asking the other cluster instead would need its address, and fails in the same case.

**Test.** `TestOldPrimaryOfACommittedSwitchIsNotPromoted` and `TestPromotionThatRacesASwitchLeavesOnePrimary` in `test/archive`.
