# A backup of format 3 was loaded into nodes of 0.2.0, which then returned wrong values

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** `BITCOUNT` returned 25 instead of 160 after the restore.

**Cause.** Only a leader of 0.3.0 checked the cluster version, and the command checked nothing.

**Fix.** Before each fence or tag write, the command refuses a leader of a release before 0.3.0. As 0.3.0 reports no cluster version to the command, it is
recognized by a method that it introduced. Cost: a cluster of 0.2.0 needs its own command for a restore.

**Test.** `TestRelease020NeitherLoadsNorLabelsLaterRecords` (removed in 89e9f385).
