# An outage of slot 0 made go-redis apply a pipeline four times on a healthy shard

**Found by** an independent test of the clients, on real processes. Release 0.5.0 did not have it.

**Cause.** Each group of replies waited for its messages until its own deadline, and the rules for pipelines did not learn of it. Transactions behind such a wait had no time left.

**Fix.** Once a wait has timed out, the pipeline counts as delayed, its unsent requests get their time back, and its replies do not wait while that forwarding is unfinished.

**Cost.** The replies of such a pipeline leave before its messages.

**Test.** `TestOutageOfSlot0DelaysAPipelineThatPublishesOnlyOnce`.
