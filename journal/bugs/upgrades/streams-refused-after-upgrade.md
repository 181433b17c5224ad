# After an upgrade from 0.2.0 beside a dead replica, the shard refused new streams

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** `XADD` asked to finish the upgrade, although 0.2.0 had served it.

**Cause.** A member that had not answered since the start of the process was assumed to run 0.1.0.

**Fix.** At its first start a node records in `previous-release.json` whether its store has the ballast file that 0.2.0 introduced. If so, it assumes 0.2.0 for
silent members, as that release did. A member that reports 0.1.0 still lowers the version. A store without that file, as on a full disk, keeps the earlier
assumption.

**Test.** `TestUpgradeFromRelease020KeepsStreamsBesideADeadReplica` and `TestMemberThatHasRunRelease020KeepsItsVersionBesideASilentOne` (removed in 89e9f385).
