# phpredis read UNAVAILABLE as a missing key

**Found by** an independent test of the stock clients.

**Cause.** It throws only for `CLUSTERDOWN`, and returns false for any other error.

**Fix.** A refused read gets the prefix `CLUSTERDOWN` on a connection that has sent no `HELLO`, no library name and no pipeline, which is all that identifies phpredis 5.3. The clients that replay a pipeline after that code name themselves.
Cost: other plain clients, such as `valkey-cli`, see the prefix too, and the promise that `CLUSTERDOWN` is never sent has changed. [Refused writes](phpredis-reads-refused-write-as-result.md) followed later.

**Test.** `TestOnlySingleCommandsOfUnnamedClientsGetClusterDown` in `internal/server`.
