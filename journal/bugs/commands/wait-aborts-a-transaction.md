# `WAIT` aborted a transaction

**Found by** an independent test that followed the manual as a user.

**Cause.** `WAIT` and `WAITAOF` had the flag `NoMulti`, although Valkey runs them inside `MULTI`. The reference did not say which commands a transaction refuses.

**Fix.** Both return at once there, as in a script, and the reference marks each refused command. A router runs `SCRIPT LOAD` and `INFO` when they are queued, and queues an `ECHO` of their result. With `ONCE` it refuses `INFO`, whose text would differ in a retry.
On a node they stay refused, as `SCRIPT EXISTS`, `DBSIZE`, `KEYS`, `RANDOMKEY` and `ROLE` do everywhere,
which still differs from Valkey. A transaction locks one slot of one shard, and through a router most of them need every shard.

**Cost.** Such a script stays loaded after `DISCARD`. In RESP3, the text of such an `INFO` is a bulk string and not a verbatim one.

**Test.** `TestWaitInsideATransactionReturnsAtOnce`, `TestTransactionHoldsScriptLoadAndInfo`.
