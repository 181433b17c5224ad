# A repair beside a move that waited for the archive gave one zone two voters

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The repair took a spare in the zone of the replica that kept the unarchived log. The loss of that zone then stopped the shard.

**Cause.** The controllers place a spare beside the replicas that stay. The leader kept the retiring one in place of the earliest spare, without assessing the result.

**Fix.** It keeps it in place of the spare that gives the lowest risk, here the one of its own zone. The other spare joins.

**Test.** `TestLogHolderStandsInForTheSpareOfItsOwnZoneOrMachine` in `internal/node/controllerclient`.
