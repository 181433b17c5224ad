# phpredis 5.3.7 crashes at its second redirect to a new leader (open)

**Found by** an independent check of the clients. After a handover, a migration to that shard and another handover, a `GET` ended the PHP process with SIGSEGV. 0.3.0 triggers it too.

**Cause.** A bug of the client. In `cluster_library.c`, `cluster_update_slot` creates a node for the first `MOVED` with a null list of replicas, and iterates that list at the second.

**Tried, and not kept.** Plain commands of unnamed connections got `ASK` instead of `MOVED`. That ended the crash, but phpredis opens a connection for each `ASK` to an unknown node and never closes it:
it had 205 open files after 200 commands. Other plain clients would never learn the map.
A detour through a follower of the former owner was not built. It makes phpredis read the whole map, which also drops its `WATCH` on every node.

**Test.** `two_redirects_crash_phpredis` in `test/knownbugs`.
