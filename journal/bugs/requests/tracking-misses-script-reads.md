# CLIENT TRACKING missed the keys that a script read

**Found by** an independent check of clients' histories. No invalidation followed `EVAL`, or an `EVAL_RO` that did not declare the key.

**Cause.** Only the declared keys of the outer command were tracked.

**Fix.** `Context.Run` reports each read-only command, at any depth.

**Test.** `TestKeysThatAScriptReadsAreTracked` in `internal/server`.
