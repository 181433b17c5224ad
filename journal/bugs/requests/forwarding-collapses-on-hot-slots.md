# The forwarding of scripts' messages collapsed under load on a few slots

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 did not have it.

**Cause.** Each connection had slot 0's leader read the same backlog, so the work was the product of both. The reads spent their timeout waiting for a permit, and none finished.

**Fix.** A router has one request in flight for each user and set of slots, and merges those that wait. A retry omits the completed positions.

**Cost.** A reply can wait for one further forwarding. Different routers, users and sets of slots still read a backlog separately.

**Test.** `TestConnectionsShareTheForwardingOfAHotSlot`.
