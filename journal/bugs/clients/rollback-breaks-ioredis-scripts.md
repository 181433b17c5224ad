# One rollback caused lasting NOSCRIPT errors with ioredis

**Found by** an independent test of the stock clients.

**Cause.** ioredis sends a script once on each connection. A transaction that failed before its `EVAL` never loaded it.

**Fix.** A rollback loads the scripts of the commands that it skips.

**Test.** `TestRollbackLoadsTheScriptsOfSkippedCommands` in `internal/server`.
