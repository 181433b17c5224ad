# A source counted the importer toward `min-replicas-to-write` (partly fixed)

**Found by** a directed test of the importer against Valkey.

**How it showed.** The only replica of a primary with `min-replicas-to-write 1` was killed during a live import, and the next `SET` returned OK.

**Cause.** `refreshGoodReplicasCount` counts each online link with a recent `ACK`, whatever its offset. The importer disconnected only at its next poll.

**Fix.** While the setting is active, the importer follows a replica. It checks that the reply to `PSYNC` has the primary's replication ID, and takes the selected database
from the snapshot's `repl-stream-db`, because a replica sends no `SELECT`. Withholding `ACK` cannot work: `PSYNC` itself sets the time of the last one.
Costs: the replica forks, it must be reachable, and its replacement can need a new snapshot.

Still open: a setting that is enabled during an import binds only after the next poll, 0.5 s later. `CONFIG SET` is neither replicated nor announced, and a primary
without replicas offers no other stream, so only refusing every such source would avoid it. These links were tried against Valkey, with the setting and a write in one pipeline:

| Link | Counted | Receives writes |
| --- | --- | --- |
| `PSYNC` without any `ACK` | for 10 s after each connection | until the primary closes it after 60 s |
| `SYNC` | for 10 s after the snapshot | yes, but without offsets, so each reconnection needs a snapshot |
| `REPLCONF rdb-only 1` | no | no |

None both streams and never counts.

**Test.** `TestImporterFollowsAReplicaOfAPrimaryWithMinReplicas` and `TestImporterChangesItsReplicaAtAFailoverOfAClusterWithMinReplicas`. The original script passes, adapted to await the link at either node. The known-bug script `importer_counts_after_config_set` shows the rest.

**Later change.** The remaining second is closed by default: the importer always follows a replica, and a serving primary needs `--follow-primary`.
The cost is that it waits while a shard has no replica. `TestImporterNeverConnectsToAServingPrimaryByDefault` replaces the script, whose set-up is now
refused. Its adapted copy gives the source one replica and requires two.
