# One unanswered S3 request blocked a backup far beyond `--stall-timeout`

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The server accepted the `PUT` of the manifest and never answered. With a stall timeout of 30 s, the command still waited after 100 s.

**Cause.** The only timeout was five minutes for the whole operation.

**Fix.** A request fails and is retried once its connection has been silent for a quarter of `--stall-timeout` (at least 2 s), or for 30 s on a node.
That [failed with slow gateways](slow-s3-gateway.md), so only the first such request is now aborted early.

**Test.** `TestFirstReadOutlastsAFault`.
