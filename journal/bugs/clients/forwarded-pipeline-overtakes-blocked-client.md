# A forwarded pipeline took the element of a blocked client (partly fixed)

**Found by** an independent test of forwarded pipelines, before their release.

**How it showed.** With ioredis's `scaleReads`, `RPUSH` and `LPOP` in one pipeline returned the element although a client waited in `BLPOP`.

**Cause.** The pipeline ran as one transaction.

**Fix.** The leader refuses such a group if a pop is blocked on one of its keys, and the commands run one at a time. The request has one new field. A leader of 0.3.0 ignores it, so the bug can show during a rolling upgrade.

**Test.** `TestForwardedPipelineOvertakesNoBlockedClient` (removed in 95bd76b0).

**Still open.** The known bug `pipeline_overtakes_blocked_client_during_upgrade` shows it with upgraded followers and a leader of 0.3.0.
