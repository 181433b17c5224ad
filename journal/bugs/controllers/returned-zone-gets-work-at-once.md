# A zone got migrations and leaders as soon as it had returned

**Found by** a zone's loss with 120 shards, whose last slow writes came 1 and 5 s after the return, and by a benchmark of one shard with 2,000 routers.
There a request took up to 1.8 s if a restarted node led at once, and 0.13 s if it led after 10 s.

**Cause.** The returned nodes were still catching up, and routers redial a dead node only every 5 s, so its handshakes competed with the new work.

**Fix.** A plan continues 10 s after the return, and the spreading of leaders after 10 to 15 s. A leader that hands over prefers the follower that has been present for longer.

**Cost.** A plan that a zone's loss has paused ends 10 s later. An election or an operator can still choose such a node.

**Test.** `TestWorkPausesAndResumesGradually`, `TestReturnedZoneLeadsOnlyAfterRoutersHaveReconnected`, `TestStoppingLeaderAvoidsAFollowerThatHasJustReturned`.
