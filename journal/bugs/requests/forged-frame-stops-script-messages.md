# A user who may write could stop the messages of a slot's scripts for good

**Found by** a reading of the message log's fixes. A test then showed it.

**Cause.** Slot 0 took the ID and content of each forwarded message from the request. A frame with the highest ID made it ignore all later messages of that slot. A claim of the outbox did the same.

**Fix.** A request names only how far to forward, and the leader of slot 0 reads the outbox through the peer port. A node grants a claim only while slot 0 is below cluster version 6.
A bound on the ID was rejected, because a user could still skip each real message. So was a signature by the source, which needs a key that all nodes share.

**Cost.** The leader of slot 0 makes one peer call for each source slot of a request. The router makes one call instead of three.
With `valkey-benchmark` on two shards of a very busy machine, in three alternating runs, 50 connections with 16 scripts in flight on random slots ran 3,900 to 5,900 a second instead of 8,100 to 19,200. A single script took as long as before.
One call for all slots of a shard was not tried.

**Test.** `TestForgedFramesWithholdNoMessageOfAScript`.
