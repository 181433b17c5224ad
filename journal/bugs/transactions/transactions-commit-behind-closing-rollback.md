# A router committed the transactions behind a rollback at which it disconnected phpredis

**Found by** an independent test of the router.

**Cause.** Pipelined transactions shared one request, and only its result showed that the connection had to close.

**Fix.** A transaction whose error would close the connection has a request of its own.

**Cost.** The pipelined transactions of a client that is declared as phpredis take a round trip each, as in 0.5.0.

**Test.** `TestNoTransactionCommitsBehindARollbackThatClosesTheConnection`.
