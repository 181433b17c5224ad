# `shard add` hung after restored controllers had reused a shard ID

**Found by** a new regression test, in a run under load.

**How it showed.** Two of the three spares waited for a leader instead of creating the group.

**Cause.** Their stored maps had the first group's leader, whose term was higher than the new record's. A node does not bootstrap a shard that has had a leader.

**Fix.** A map keeps its own leader and term only for a record that shares a node with the previous one.

**Test.** `TestNewGroupDoesNotInheritTheLeaderOfItsShardID`.
