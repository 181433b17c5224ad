# The pause of an import made Sentinel promote a replica that accepted writes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `--finish` succeeded. Seconds later Sentinel failed over, and clients that still followed it got acknowledgements for writes that slotkv never received.

**Cause.** `CLIENT PAUSE WRITE` holds Sentinel's `PUBLISH`, and its pings wait behind that.

**Fix.** `--finish` refuses a standalone source while one of its nodes has a subscriber of Sentinel's channel.

**Cost.** Such a source needs `SENTINEL REMOVE` first. The user of a standalone source with any channel needs `PUBSUB NUMSUB`.

**Test.** `TestFinishRefusesASourceThatSentinelMonitors` in `test/importexport`.
