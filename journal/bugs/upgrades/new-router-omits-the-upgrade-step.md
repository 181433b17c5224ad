# A new router beside nodes of 0.5.0 did not name the upgrade step

**Found by** an independent test of the floor at cluster version 6. No release has it.

**Cause.** The router passed on the node's error, `this node does not support the request mode 11`, for each subscription.

**Fix.** The shard client adds the step to that error.

**What remains.** A stream's handshake has no release, so the router cannot refuse such nodes as a whole. It gives no error for a script's `PUBLISH` outside slot 0,
and ignores the frame in which a node of 0.5.0 returns that message.

**Test.** `TestRouterNamesTheUpgradeStepForNodesBeforeRelease060`.
