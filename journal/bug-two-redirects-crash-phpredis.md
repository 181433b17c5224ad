# phpredis 5.3.7 crashes at its second redirect to a new leader (open)

**Found by** an independent check of the clients. After a handover, a migration to that shard and another handover, a `GET` ended the PHP process with SIGSEGV. 0.3.0 triggers it too.

**Cause.** A bug of the client, inferred from its system calls: two consecutive `MOVED` replies name nodes that its map does not list as primaries.

**Fix.** None was tried. Both redirects are correct, and a node cannot see the client's map.

**Test.** `two_redirects_crash_phpredis` in `test/knownbugs`.
