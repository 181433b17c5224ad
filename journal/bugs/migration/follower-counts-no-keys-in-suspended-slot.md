# After a forced recovery, a follower counted no keys in a suspended slot

**Found by** a review of [the fix for importing slots](follower-counts-no-keys-at-cutover.md).

**How it showed.** The leader answered `UNAVAILABLE` to `CLUSTER COUNTKEYSINSLOT`, and a follower 0. Its shard still stored the slot's key, and would serve it again if the other shard had lost its copy.

**Cause.** The follower checked only the owned and the importing slots.

**Fix.** It checks the suspended ones too.

**Test.** `TestFollowerDoesNotReportASuspendedSlotAsEmpty` in `test/recovery`.
