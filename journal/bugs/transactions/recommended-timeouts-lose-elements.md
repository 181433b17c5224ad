# The recommended client timeouts lost the elements of blocking pops (partly fixed)

**Found by** an independent test of the stock clients. With ioredis's `commandTimeout`, 6 of 10 elements were lost.

**Cause.** The client abandons the command after 1 s but leaves it on the server, which acts as Valkey does.

**Fix.** The manual prescribes a separate client without these timeouts for blocking commands. The reproduction had copied the old advice, so it still loses 6 of 10 elements.
An independent check ran a copy that differs only in omitting `commandTimeout`, and keeps `slotsRefreshInterval: 1000` and `slotsRefreshTimeout: 300`. With ioredis 6.2 at ddf5222a, it lost none in three runs.
No server can do more. At its timeout ioredis sends nothing and keeps the connection, so an abandoned pop looks like a waiting one; Valkey Cluster 9.1 lost the element too.
redis-py closes the connection, which a node checks before it pops, so only a reply that is already under way is lost. With `socket_timeout=1` on a busy machine, that was 14 of 600 elements, and 1 of 600 on Valkey, which waits for no commit.

**Test.** `TestRecommendedSettingsForBlockingCommandsLoseNoElement` in `test/clients`. `abandoned_pop_takes_element` in `test/knownbugs` shows the remainder.
