# A router kept every password that a node had accepted

In a cluster without users, 50,000 `AUTH` commands with distinct passwords left a router with `--client-memory 64MiB` at 1,110 MiB.

**Found by** an independent test of the guards and limits.

**Cause.** Only a denial removed a principal.

**Fix.** A principal goes with its last connection, except the latest, which opens streams.

**Cost.** A mutex at each `AUTH` and at the end of an authenticated connection.

**Test.** `TestPrincipalIsDroppedWithItsLastHolder`.
