# A leader that could not reach the controllers left the other shards' maps

**Found by** an independent test of the stock clients. node-redis failed about 300 writes to a healthy shard while an unrelated slot moved.

**Cause.** The controllers marked it as down, so other nodes listed a follower as the primary. Each read of such a map closed the client's connection to the leader.

**Fix.** A leader is not marked as down while another replica's current heartbeat names it. The status says that it has missed its heartbeat.
The controllers then [transfer its leadership](../migration/silent-leader-blocks-migration.md).

**Test.** `TestSilentLeaderStaysUpWhileItIsFollowed` in `internal/controller`.
