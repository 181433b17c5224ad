# The undo of a restore returned only some shards

**Found by** an independent test of the design's assumptions, on real processes.

**How it showed.** With one shard's timestamps 30 s ahead, the printed undo succeeded, and two of three shards kept the restored state.

**Cause.** The undo time was the highest timestamp of all shards. The others silently ignored it, and committed the restore before it.

**Fix.** The command compares each answer's timestamp with the one that it sent, and each shard says whether its own are inexact. It refuses before the first change, also in a dry run.
`--allow-inexact-time` restores without an undo time.

**Cost.** One more inspection of the selected slots.

**Test.** `TestRestoreThatCannotBeUndoneIsRefusedBeforeAnyChange` in `test/archive`.
