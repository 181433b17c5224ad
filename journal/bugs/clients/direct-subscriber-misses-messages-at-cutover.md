# A direct subscriber misses the messages between a cutover and its next subscription (open)

**Found by** a review of the manual against the code.

**Cause.** The node ends the subscription with `sunsubscribe`, as Valkey Cluster does, so the loss is not silent.

**Why the new owner cannot replay them.** `SSUBSCRIBE` carries no position, and the client opens a new connection. Take two clients that subscribe at the new owner after the messages 1 and 2:
one has received 1 from the old owner, and the other is new. Their requests are the same bytes, but the first must get only 2, and the second nothing.

**Not built.** The old node could keep the subscription and read the slot's message log like a router. That makes each direct `SPUBLISH` a stored write, and still ends with that node. A router already does it.

**Test.** `direct_subscriber_misses_messages_at_cutover` in `test/knownbugs`.
