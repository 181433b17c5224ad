# Threads that share a RedisCluster reorder a pipeline at a cutover (open)

**Found by** an independent check of the forwarding. With default options, the `INCR` commands of 52 of 5,561 pipelines took effect out of order in 109 cutovers. With Valkey it was 10 of 6,599 in 29 migrations, and with one `RedisCluster` for each thread none.

**Cause.** redis-py looks up a node for each command of a pipeline, and another thread's `MOVED` changes the map in between. The first commands go to the former owner, and the rest to the new one.

**Fix.** None is possible in the server. The new owner receives what looks like a whole pipeline, possibly before the former owner has received anything, so forwarding the first part would not order them either.

**Test.** `redis_py_threads_reorder_pipeline` in `test/knownbugs`.
