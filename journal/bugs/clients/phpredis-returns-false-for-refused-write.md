# phpredis returned false for a refused plain write

**Found by** an independent test of the stock clients. Without a quorum, `set()` returned false, which a program that only catches exceptions misses.

**Cause.** phpredis throws only for `CLUSTERDOWN`, and only [some writes](phpredis-reads-refused-write-as-result.md) got that prefix.

**Fix.** Every refused command with a key gets a prefix on a connection that may be phpredis, so the list of commands is gone.
The prefix is now `CLUSTERDOWN:`. phpredis compares 11 bytes (`cluster_set_err`), but ioredis, redis-py and go-redis compare the first word.
So if those send no name, they return the error, as they do for `UNAVAILABLE`. Without the colon, ioredis would read the map and resend the command to a random node, which can reorder writes and drop a `WATCH`.
libvalkey compares 11 bytes too, and resends the command. That is safe for a refusal, so a script's own `UNAVAILABLE` gets no prefix.

A blocking command beyond the memory for watches lacked the prefix at first. It now has it, and like any refusal makes a watched `EXEC` return null.

Cost: plain clients, such as `valkey-cli`, see the prefix for all writes. `rawCommand` throws for no error reply (`cluster_send_slot`), so a refused `ONCE` still returns false.

**Tests.** `TestPHPRedisThrowsForRefusedCommands` in `test/clients`. `TestOnlySingleCommandsOfUnnamedClientsGetClusterDown`, `TestBlockingPopBeyondTheWatchMemoryIsARefusal` and `TestErrorOfAScriptGetsNoRefusalPrefix` in `internal/server`.
