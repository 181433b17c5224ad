# A restore into the previous release failed after it had deleted the keys

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A time after an upgrade passed the dry run on a cluster of 0.5.0. The restore cleared its slots, and then failed at a record of version 6.

**Cause.** A plan had only the cluster version of its bases, which preceded the upgrade.

**Fix.** Before its first segment of a version, a shard records that version in the archive, and a plan of a later time requires it.

**Cost.** One listing for each term and restore. The record applies from the previous segment on, so the last 5 s before the switch need the new version too.

**Test.** `TestPlanNeedsTheVersionOfTheLogAfterItsBase` in `internal/node/changelog`.
