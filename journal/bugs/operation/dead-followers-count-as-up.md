# Two killed followers counted as up again

**Found by** an independent test of the status page in a browser, from 4 to 6 s after the kill.

**Cause.** Only their leader's report marked them as unresponsive, and it ended when that leader stepped down.

**Fix.** Without such a report, a replica that has missed its heartbeat is unresponsive. The page also asks the replicas of every shard that reports no load.

**Cost.** A refresh can take a second longer while a shard is unreachable.

**Test.** `TestHistoryShowsAShortLossOfBothFollowers`, `TestProbeCountsTheReplicasOfAShardThatHasStoppedServing`.
