# A slow router among the seeds failed every command

**Found by** an independent test of imports, with a router that answered 150 ms after the node behind it in `--seed`.

**Cause.** The probes end 100 ms after the first node's answer. The router stayed the first seed, and refused the first call.

**Fix.** Seeds that have not answered follow the nodes.

**Test.** `TestSeedThatHasNotAnsweredFollowsTheNodes`.
