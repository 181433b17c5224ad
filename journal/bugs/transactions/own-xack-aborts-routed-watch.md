# A client's own `XACK` aborted its `WATCH` through a router

**Found by** the comparison with Valkey, which was then wrongly changed to expect the null.

**Symptom.** `WATCH`, a change of a consumer group, `MULTI`, `EXEC` on one stream always returned null through a router.

**Cause.** A direct connection's watch is exempt from its own change. A watch token names no connection, so the change invalidated it.

**Fix.** Such a command carries the connection's tokens, and its reply has a new one if they were all valid. Ignoring these changes for every token
would be simpler, but another client may have read the group's state.

**Test.** `TestOnlyItsOwnGroupCommandsKeepARoutedWatchValid`, `TestRouterMatchesValkeyAcrossMigrationsAndRestarts`.
