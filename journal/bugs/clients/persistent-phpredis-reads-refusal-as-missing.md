# With persistent connections and a password, phpredis read a refusal as a missing key

**Found by** an independent check of [the earlier fix](phpredis-reads-refusal-as-missing-key.md).

**Cause.** It checks a pooled connection with `AUTH` and `ECHO` in one write, and a connection with a pipeline was not taken for phpredis.

**Fix.** Input behind `AUTH` does not count as a pipeline.

**Test.** `TestOnlySingleCommandsOfUnnamedClientsGetClusterDown` in `internal/server`.
