# A shard that was forced before the controllers served slots that had left it (partly fixed)

**Found by** an independent check of the recovery fixes; release 0.3.0 has it too.

**Symptom.** The survivor had missed a migration and a leader change of the intact destination. Both shards acknowledged writes to one slot
until the controllers were forced: 50 of 50 reads were stale, and 50 writes were then deleted.

**Cause.** The recovered leader served by its stored map, and asked only the leaders in that map for their slots.

**Fix.** Before it forces the replica, the node merges the slot owners of every node that answers, so its first leader already holds the
exported slots. The later survey asks all replicas of a shard. A slot of a shard that the map does not list yet is never reclaimed. A silent
node delays the command by up to 2 s.

A survivor that reaches nobody who knows of the migration still serves the slot until it does, so the manual puts the controllers first.

**Test.** `TestSurvivorWithoutControllersServesNoExportedSlot`.

**Later change.** The command now refuses unless the controllers or a majority of every other shard has answered; `--accept-stale-map` overrides that.
Elections are unchanged. Without the controllers, a move to a shard that no answering node knows of was still missed, so it [now needs them](survivor-misses-added-shard.md).
`TestSurvivorThatCannotConfirmItsMapIsRefused` replaces the script. Its adapted copy accepts the refusal, and still requires that no stale value is read.

**A map is no proof.** An independent test got a stale read and an acknowledged write past that refusal in two ways. Two rebooted replicas of the destination
answered from their stored maps, which lag by minutes. And a controller that had missed the migration too was forced first, as the manual says. Now only a shard's
leader confirms its slots, to the survivor or to the controllers' present leader. So two shards that lose their majority together with that leader need the flag.
The tests are `TestRebootedReplicasWithoutALeaderConfirmNoMap` and `TestControllerThatMissedAMigrationConfirmsNoMap`.
