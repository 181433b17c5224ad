# ioredis reordered a pipeline after a leader was killed (partly fixed)

**Found by** an independent test of the stock clients.

**How it showed.** A pipeline of ten `RPUSH` commands, sent after SIGKILL of the leader, applied out of order without an error in 13 of 36 kills.

**Cause.** Another node answered `MOVED` to the dead leader. ioredis then retries each command on its own random node.

**Fix.** Before the first redirect of a batch of ioredis, a node pings the leader that it would name. If that fails at once, it holds the redirect until the map names another, for at most 450 ms. Then none of 36 kills reordered. The cost is one round trip between nodes for each redirected batch.

**Open.** It still happens if the redirecting node learns of the new leader later. A longer hold would break the bound of 450 ms. An error, or a redirect to the node itself, would fail clients that can reach a leader which this node cannot.

**Test.** `TestRedirectOfIoredisToADeadLeaderIsHeld`. The known bug `ioredis_reorders_pipeline_after_kill` shows the rest.
