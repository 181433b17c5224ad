# A migration did not roll back if the source's reads stalled and no follower could take over

**Found by** a review of the [fix for one stalled leader](stalled-read-keeps-migration-connecting.md).

**Cause.** The export estimated its size before it started its timer, and its progress while it held the lock of all its events. Both read tables.

**Fix.** The first estimate rolls the migration back after 30 s. A progress estimate is given up after 5 s, so that the timeouts apply.

**What cannot be fixed.** If no replica of the source reaches a controller, the controllers cannot end the migration. The source may have handed off, and its silence is the same if it has not.
The shards themselves finish or roll back without the controllers.

**Test.** `TestMigrationRollsBackIfTheSourcesReadsStall`. The timeout of the progress estimate has no test.
