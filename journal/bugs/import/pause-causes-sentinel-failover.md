# The pause of an import made Sentinel promote a replica that accepted writes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `--finish` succeeded. Seconds later Sentinel failed over, and clients that still followed it got acknowledgements for writes that slotkv never received.

**Cause.** `CLIENT PAUSE WRITE` holds Sentinel's `PUBLISH`, and its pings wait behind that.

**Fix.** `--finish` refuses a standalone source while one of its nodes has a subscriber of Sentinel's channel.

**Second fix.** By reading, the error's advice could lose writes. If `--source` listed only a primary that Sentinel had replaced, `SENTINEL REMOVE` kept it a primary, and `--finish` succeeded on it.
The error and the manual now have the operator compare Sentinel's primary first. The importer cannot: a replaced primary knows nothing of its successor, and the pause holds Sentinel's messages, which name it.
With all nodes in `--source`, as the manual requires, the importer sees two primaries and fails.

**Cost.** Such a source needs `SENTINEL REMOVE` first. The user of a standalone source with any channel needs `PUBSUB NUMSUB`.

**Test.** `TestFinishRefusesASourceThatSentinelMonitors` in `test/importexport`.
