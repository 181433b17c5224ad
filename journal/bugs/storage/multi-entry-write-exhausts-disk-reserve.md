# A large `COPY` used up the disk reserve, so that reads and deletes hung

**Found by** an independent test of the keyspace.

**Symptom.** The shard served nothing after the copy of a list that did not fit.

**Cause.** The leader checked the free space only before a command, and a multi-entry write has no bound.

**Fix.** Each partial commit checks it. If the disk has become full, the command starts again, and so gets `OOM` or deletes in
place. The sweeper drops the parts.

**Test.** `TestMultiEntryWriteEndsWhenTheDiskBecomesFull`.
