# A cutover made go-redis before 9.22 apply a part of a transaction

**Found by** an independent test of the stock clients. With go-redis 9.17, four migrations granted 17 to 28 items without a payment.

**Cause.** A redirect of `EXEC` replaced only the last `QUEUED`, and a cutover between two queued commands also mixed `QUEUED` and `MOVED`. That client resends just the redirected commands, in a new `MULTI`.

**Fix.** The first command with a key decides for all queued ones. A redirect of `EXEC` replaces all `QUEUED` replies, or none. Only valkey-go, which resends the whole transaction but needs a redirected queued command, still gets a mixture.

**Test.** `TestAllOrNoQueuedCommandsAreRedirected` in `internal/server`.
