# `WAIT` aborted a transaction

**Found by** an independent test that followed the manual as a user.

**Cause.** `WAIT` and `WAITAOF` had the flag `NoMulti`, although Valkey runs them inside `MULTI`. The reference did not say which commands a transaction refuses.

**Fix.** Both return at once there, as in a script, and the reference marks each refused command. `SCRIPT LOAD`, `SCRIPT EXISTS`, `DBSIZE`, `KEYS`, `RANDOMKEY`, `INFO` and `ROLE` stay refused,
which still differs from Valkey. A transaction locks one slot of one shard, and through a router most of them need every shard.

**Cost.** None.

**Test.** `TestWaitInsideATransactionReturnsAtOnce`.
