# A queue of constant size in a sorted set or a stream grew on disk without a limit

**Found by** an independent test of the commands. After 603,000 members had passed through `ZADD` and `ZPOPMIN 1000`, 480,000 were still stored.

**Cause.** A removal of over 128 elements only detaches them, as do `XTRIM` and `XGROUP DESTROY`. The sweeper freed 256 for each turn at
the tag's lock, and nothing tied the writers to it.

**Fix.** An insert into a tree that has garbage frees two detached entries, in steps of 32 inserts. A removal still takes O(log n).
A `MULTI` or a script frees at most 2 MiB, which do not count towards its limit of 64 MB. So transactions that each add more than that to
a queue still rely on the sweeper for the rest.

**Cost.** Until the garbage is gone, every 32nd insert also deletes about 64 entries.

**Test.** `TestQueueDoesNotGrowWithoutTheSweeper` and `TestStreamDoesNotGrowWithoutTheSweeper`.
