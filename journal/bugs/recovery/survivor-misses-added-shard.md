# Without the controllers, a survivor could miss an added shard or another survivor

**Found by** a review of the forced recovery.

**Cause.** The leaders of all shards that the survivor knew confirmed its map. But nodes save their maps lazily, so none of them need know a shard that has just been added and has taken slots.
Nor does any of them know of an earlier survivor of the same shard, whose writes the second one discards.

**Fix.** The command also needs the controllers, which list every shard, keep the generations, and probe the other replicas.

**Cost.** A shard cannot be forced before the controllers without `--accept-stale-map`. The manual already had that order.

**What cannot be fixed.** The flag is for a survivor that reaches no informed process. Take one history in which its slots stayed and nobody else was forced, and one in which they moved or
another replica was forced, after the survivor's last message. Its disk and all answers are the same in both. It must serve in the first, or the data is lost for good, so it serves in the second.
The same holds for two forced controllers, and for forced controllers that lack an added shard whose nodes are all silent.
The earlier survivor's writes cannot be merged either, because both logs have other entries at the same indexes.

**Test.** `TestSecondSurvivorIsRefusedWhileTheControllersAreDown`, and the refusal in `TestSurvivorWithoutControllersServesNoExportedSlot`.
The expected failures are `isolated_survivor_serves_moved_slot` and `two_isolated_survivors_lose_writes`.
That of the controllers is `forced_controller_lacks_added_shard`.
