# A large read behind a write took all client memory of a router

While a client read the reply of the pipeline `EXPIRE`, `GET` of 100 MiB, other clients got `OOM` or were disconnected.

**Found by** an independent test of the router.

**Cause.** Both commands shared one request, which counted as a write, and a write's reply is buffered up to the whole budget.

**Fix.** The limit is that of the command whose result is arriving.

**Cost.** Such a read is streamed beyond a third of client memory like any other, so the loss of its node then ends the connection.

**Test.** `TestLargeReadBehindAWriteLeavesMemoryForOthers`.
