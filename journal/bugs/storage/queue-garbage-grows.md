# A queue of constant size in a sorted set or a stream grew on disk without a limit

**Found by** an independent test of the commands. After 603,000 members had passed through `ZADD` and `ZPOPMIN 1000`, 480,000 were still stored.

**Cause.** A removal of over 128 elements only detaches them, as do `XTRIM` and `XGROUP DESTROY`. The sweeper freed 256 for each turn at
the tag's lock, and nothing tied the writers to it.

**Fix.** A transaction that has inserted into a tree with garbage ends by freeing two detached entries for each insert, in steps of 32
inserts. A removal still takes O(log n). The first version freed them in each command. Inside `MULTI` it had to stop at 2 MiB, to leave
room for later commands, and transactions of 8 MB still left 550,000 of 720,000 members behind.

**Cost.** Until the garbage is gone, every 32nd insert also deletes about 64 entries, and a large transaction writes and holds up to
three quarters more. One that is close to the limit of 64 MB frees less than it adds, and leaves the rest to the sweeper.

That cannot be avoided in the transaction: its deletions share its one log entry, so they would make it fail although it is within the limit.

**Test.** `TestQueueDoesNotGrowWithoutTheSweeper`, `TestStreamDoesNotGrowWithoutTheSweeper` and `TestScriptCollectsTheGarbageOfItsQueue`.
