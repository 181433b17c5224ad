# While nodes disagreed about a role, a router closed that user's connections repeatedly

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 never closed them.

**Cause.** `AUTH` and the check of each second ask any node, and a node with another role denied the check.

**Fix.** After a denial, the router asks each of the nodes that serve its logins. It keeps the connections if all accept the password and one grants their role, because a new `AUTH` could get that role too.
Each node still limits a request to the lower role, and an operator's command that the router answers itself is still checked on its own.

**Cost.** About three more pings a second for each user while the nodes disagree. The connections close once more when the router replaces the last such node.

**Test.** `TestRoleIsRevokedOnlyOnceNoNodeGrantsIt` in `internal/shardclient`.
