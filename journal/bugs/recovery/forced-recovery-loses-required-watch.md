# A shard served without a required watch after a forced recovery

**Found by** a review of the catalog's design. No release had it.

**Cause.** The survivor lacked the entry that had changed the catalog, and served with its older copy until the controllers called it.

**Fix.** The answers that confirm the survivor's map also carry each node's catalog and the version of the controllers'. The survivor enforces their merge at once, and proposes it when it starts to lead.
Holding all slots until that commit was not needed, because only the leader checks a required watch. An ordinary failover is unchanged.

**Test.** `TestSurvivorAdoptsTheCatalogOfTheControllers` and `TestSurvivorWithoutControllersCommitsTheCatalogOfAnotherShard` in `test/recovery`.
