# A restore deleted all keys, and its nodes could not read the base of the backup

**Found by** an independent test of the operator's tools.

**How it showed.** The nodes could read an incremental backup but not its base. Every slot stayed fenced, also after a repetition.

**Cause.** The check fell back to the command's own read, but the load trusted a probe of one file.

**Fix.** After a load job has failed for another reason than its shard, the command relays that part to that node.

**Test.** `TestRestoreRelaysAPartThatANodeFailsToRead`.
