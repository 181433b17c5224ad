# One migration during a rolling upgrade made `verify` fail for good

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The replicas differed "in their ownership records" long after the upgrade from 0.2.0.

**Cause.** Each replica encodes migration records as JSON with the fields of its own release, and the record of a finished migration stays.

**Fix.** Replicas also report a checksum of the records decoded and encoded again, without their statistics and pacing hint, and `verify` compares that. So
clusters that already differ pass too. Cost: between a replica of 0.4.0 and an earlier one, only the slot roles stand for those records.

**Test.** `TestVerifyPassesAfterAMigrationDuringAnUpgrade`.
