# A paused first seed failed an operator's command, which could run later

**Found by** an independent test of the operator's tools on real processes. `replica replace` timed out although two other seeds were healthy.

**Cause.** Only a failed TCP dial led to the next seed, and the kernel accepts connections and requests for a paused process.

**Fix.** A seed that has an alternative must answer `PING` within 2 s before it gets a request, which costs one round trip for each call.
A seed can still pause after that, so the error of a request that may have been sent says that its outcome is unknown.
If all other seeds are down, a slow one gets the request after all; an independent test found that the first version failed then.

**Test.** `TestClientSendsNoRequestToAPausedSeed` and `TestClientReturnsToASlowSeedIfTheOthersAreDown`. The failing seed of `TestBackupAndRestoreRetryTheirFirstStatusRequest` now answers the probe, so that it still fails the request itself.
