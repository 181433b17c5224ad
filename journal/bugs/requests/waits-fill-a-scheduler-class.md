# Requests that waited filled a class of the scheduler, and stalled unrelated ones

**Found by** an independent test of the limits. Pipelines stalled the tag of their first command, blocked clients all pushes, and 16 writers behind a `ZUNIONSTORE` the reads of its tag.

**Cause.** A wait counted against the class of its turn's first key, whatever it waited for.

**Fix.** A wait for another tag or for a multi-entry write moves to a class of its own. That has the same bound as the node's started requests, beyond which a wait counts as before.

**Test.** `TestWaitingPipelinesDoNotBlockTheTagOfTheirFirstCommand`, `TestWritersBehindAMultiEntryWriteDoNotBlockItsTag` and `TestWaitersOfALockedTagDelayNoPush` in `internal/server`.
