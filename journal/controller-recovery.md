# Controllers that are behind the cluster

## Problem

A directed test restored old controller directories after a `shard add` and a migration. At the next complete map all
three replicas of the newer shard deleted their stores: the agent treated "the map does not assign me" as an order to
delete. The same controllers reused shard and migration IDs. With all controller directories lost there was no way
back, since new controllers choose a new cluster ID. Random faults never found it, because they never lose a majority
of a group.

## Deletion

| Option | Verdict |
| --- | --- |
| Ignore maps with a lower version | Already there, and insufficient: the restored state counts up again and passes the nodes. |
| Rename the store instead of deleting it | The shard still goes down, and a spare keeps a full disk. |
| Ask the leader whether the shard owns nothing | The answer can become false: an import may begin between the first and the second deletion. |
| Commit a `Retire` entry that applies only to an empty shard and fences all epochs | Chosen. It reuses the stored epoch table, so no record format changes. |

Once two replicas have deleted their data, the third has no leader to ask. Nodes therefore keep the IDs of retired
shards in `node.json` and answer for them. A replaced replica needs only a quorum-confirmed leader that does not list it.

## Detection and rebuild

The map version alone is weak evidence for the reason above, so heartbeats also carry facts from the shard's log: the
highest epoch, the voters, and whether it owns slots. A follower of the controller can publish a version before its
leader has applied it, so the leader confirms its tenure and checks again before it believes the evidence.

A new leader could assign an ID before the first heartbeat. Surveying all nodes at every election was rejected: it costs
one call per node, and a paused node would delay every failover. Commands that assign IDs instead wait, as `status`
already did, until every shard has reported or the tenure is 2 s old. What remains: if every node that knows better is
silent for those 2 s, an ID can be reused. Deletion does not depend on this.

The rebuild starts from the newest map and overrides it with the leaders' logs. A shard does not store the epoch at which
it gained a slot, only the highest that it has seen. That one serves, minus 1 during a live export, because the
destination must still win at the export's epoch. Waiting for every shard was rejected, since one dead shard would block
all administration; silent shards are recorded, the epoch skips 1,000,000, and their first report starts another rebuild.

For lost directories, a start flag on the controllers was rejected: a supervisor has restarted them with a new ID before
an operator can add it. A node relays `recover-controllers` without a cluster ID instead. That exposed a second fault:
a node that restarted next to the empty controllers exited as "of another cluster". It now exits only if they have formed one.

Wrong guess: the first test restored copies of all three directories, and no leader was elected. The witness in
`/dev/shm` had correctly marked all three logs as stale; the fault needs a reboot or a forced recovery.

## The import that nobody discards

Only the source sends `Discard`, so removing the source while the destination was down left the partial copy forever.
Refusing the removal would tie it to an unrelated dead shard. The destination's leader now asks the controller about an
import with a shard that is not in its map, and discards it if the migration has ended and that shard is removed. This
also lets a removed destination with a cancelled import retire.

## Running nodes marked down after a rebuild

A leader that is behind refuses every heartbeat, and it counted that time as the nodes' silence. If it had led for more than
6 s, the first check after the rebuild marked every node down that had not reported again. It now marks no node while it is
behind, and counts silence from the end of the rebuild. Three recoveries of three nodes logged 9 nodes as down before, and 0 now.

## Do the regression tests catch the faults?

On 94888bb the tests stop early, at commands and calls that it lacks. So each fix was reverted on today's code instead.

| Reverted | Test | First failure |
| --- | --- | --- |
| Release by the Raft group, and detection of a stale state (as 94888bb) | `TestRestoredControllersKeepNewerShardsAndCatchUp` | `shard add` reuses ID 1. |
| | `TestShardWithSlotsSurvivesItsRemovalByRestoredControllers` | A replica of the shard that owns a slot deleted its store. |
| Release only | The second test | The same. The first test passes, because the detection comes before any new map. |
| Detection only | The first test | `shard add` reuses ID 1. The second test times out without a rebuild, and loses nothing. |
| Rebuild of empty controllers | `TestControllersAreRecoveredAfterAllDirectoriesAreLost` | The controllers list 0 of 3 shards. |
| Discard of an abandoned import | `TestCancelledImportIsDiscardedAfterItsSourceIsRemoved` | Slot 0 is still importing after 90 s. |

Two tests were strengthened for this. The second had failed by a timeout or an index out of range, and never looked at the store.
The third had failed at the text of a warning. `TestRemovedDestinationDeletesItsCancelledImport` passes without the discard, because its
source is alive and sends `Discard`; it only guards against a release that waits forever.

## Healthy controllers rebuilt their state

5 of 14 fresh starts and 5 of 8 clean restarts of 24 shards on four cores logged "node had map version 7, and the controllers had 6".
The second check above confirmed the leadership and then read the applied state. But a follower applies an entry as soon as it
is committed, and the leader may still be syncing or applying it. The confirmation proved nothing about that. Every query of the
controllers had the same gap. `queryState` now also waits until the commit index of its start has applied.
`TestMapThatOnlyAFollowerHasAppliedStartsNoRebuild` pauses the leader's apply, and fails in 3 of 3 runs without that wait.
Of 16 starts and restarts of 24 shards on four cores, 4 rebuilt at e6dd6b0 and none now.

Reading the other kinds of evidence found one more: a heartbeat that is delayed past the drain and removal of its shard.
It now counts only if it has the current map version.

What such a rebuild lost, from `TestRebuildOfACurrentStateLosesOnlyTheActivePlan`: **the active rebalancing plan**, which was
cancelled. Settings, shards, nodes, running migrations, their cancel requests and the history are equal afterwards. It also cost
time: every command waited for the reports, and a shard that had no leader yet became "unconfirmed", which raised the epoch by
1,000,000 and caused a second rebuild.

`TestRebuildAgreesWithTheShardsAfterRandomHistories` rebuilds an old or empty state after 200 random histories, from maps that lag and
with a silent shard. Owners, replicas and epochs always agreed. Its first version also required every removed shard to be known
while a shard is silent, and 3 seeds failed: only the former replicas remember a removal, and they may be the silent ones. Such
an ID can be assigned again until they answer. Refusing `shard add` meanwhile was rejected, because a lost shard would block it for good.

## A fix that was lost

1144be9, a change of the storage, also undid all of 14f0052 with its test: `replica forget` and `shard transfer-leadership` again took
effect twice when repeated, and a starting controller asked its peers in sequence. It was noticed because the code contradicted the journal,
and is restored. A scan of the history for commits that return a file to an earlier content found no other lost source change.
