# A router that stopped gave up the messages of acknowledged scripts

**Found by** a reading of the outbox.

**Cause.** A reply leaves at its deadline even if slot 0 has not taken its message. `SIGTERM` or `SIGUSR2` then cancelled the retries.

**Fix.** A router exits only after its forwardings have ended.

**Cost.** During an outage of slot 0, a stop can take 20 s.

**Test.** `TestStoppingRouterForwardsTheMessagesOfAcknowledgedScripts` in `internal/router`.
