# A router that returned to 0.5.0 with `SIGUSR2` dropped messages without notice

**Found by** an independent test of the message log, once. A reading then found the cause.

**Cause.** Release 0.5.0 ignores the position of a subscription that reads the message log, and starts a new one. The messages in between were lost.

**Fix.** A new process announces its cluster version. The old one disconnects such a subscriber instead of passing it to a process of 0.5.0.

**Cost.** Those clients subscribe again.

**Test.** `TestChannelsSpanRoutersAndShardsOfBothReleases` in `test/e2e`.
