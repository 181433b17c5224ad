# An unknown digest in a transaction made a router forget its other scripts

**Found by** an independent test of the [fix for flushes](flush-misses-other-routers.md), which had caused it. Every client of the router then got `NOSCRIPT` on the other shards.

**Cause.** After `NOSCRIPT`, the router removed each copy of the transaction, whichever script had caused the error.

**Fix.** It removes none if the transaction runs a script that the cache lacks.

**Cost.** None.

**Test.** `TestUnknownDigestInATransactionRemovesNoOtherScript`.
