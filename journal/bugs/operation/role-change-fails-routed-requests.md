# A change of a role failed the user's routed requests until every node had reloaded

**Found by** an independent test of the clients, on real processes. Release 0.5.0 did not have it.

**Cause.** A node denied each request whose login named another role than its own file, although the role had come from another node.

**Fix.** A request runs with the lower of the two roles. Only a ping is denied, at which the router closes the connections.

**Cost.** After a demotion, a connection can get `NOPERM` for a second before it is closed.

**Test.** `TestStreamStaysOpenWhileAnyOfItsLoginsIsValid`.
