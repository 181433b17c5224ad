# An open connection to a router kept its old role

After a reload, a demoted operator kept `CLIENT KILL`, `CLIENT LIST` and `SLOWLOG`, and a promoted user's writes got `NOPERM` for as long as the connection lasted. An idle connection of a removed user stayed open.

**Found by** an independent test of the guards and limits.

**Cause.** The router kept the role of `AUTH`, and the nodes accepted the same password under the new role. Only a request to a node revealed a revocation.

**Fix.** A login carries the granted role, and a node denies a mismatch. The router also pings a node once a second for each user with a connection, and closes that user's connections at a denial or another role, which works with nodes of 0.5.0 too.

**Cost.** One ping a second for each router and connected user, and one login frame for each `AUTH`. The login has a new optional field. A router of 0.5.0 keeps the bug until it is upgraded.

**Test.** `TestChangeOfARoleClosesOnlyThatUsersConnections`, `TestChangedRoleRevokesAPrincipal`, `TestStreamStaysOpenWhileAnyOfItsLoginsIsValid`.
