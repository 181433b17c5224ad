# After one shard's switch to version 6, later times of the others were refused

**Found by** an independent test of the operator's tools, as a lead. No release had it.

**Cause.** The [record of a log's version](replay-needs-later-version-than-base.md) applied to the whole archive, so a restore into a shard of version 5 was refused although that shard had written the log.

**Fix.** The record names its shard, and a plan counts only the shards whose logs it replays.

**What remains.** One restore of slots of both versions is refused until the upgrade ends. Two restores succeed.

**Test.** `TestPlanNeedsTheVersionOfTheLogAfterItsBase` in `internal/node/changelog`.
