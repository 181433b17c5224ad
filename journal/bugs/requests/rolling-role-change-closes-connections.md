# While nodes disagree about a role, a router closes that user's connections repeatedly (open)

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 never closed them.

**Cause.** `AUTH` and the check of each second ask any node, and a node with another role denies the check. It ends once all nodes have reloaded.

**Not attempted.** The check could ask the node that has answered `AUTH`, but a ping cannot name a node. Ignoring promotions would leave old connections with their old role.

**Test.** `rolling_role_change_closes_connections_repeatedly` in `test/knownbugs`.
