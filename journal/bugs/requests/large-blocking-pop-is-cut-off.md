# The large reply of a blocking pop was cut off when its node died

**Found by** an independent test of the router. The leader died while a client read the 20 MiB of a `BLPOP`. The connection closed, and the element was gone.

**Cause.** Only batches received a reply above 1 MiB whole. That of a blocking command stayed on the node, and travelled at the client's pace.

**Fix.** Blocking commands have the memory rules of a batch. A handover does not fence a write whose reply is arriving, because the fence cannot return a large result.

**Cost.** The reply counts against `--client-memory`.

**Test.** `TestLargeReplyOfABlockingPopOutlastsItsNode`, `TestCancelledWriteGetsTheReplyThatHasBegun`.
