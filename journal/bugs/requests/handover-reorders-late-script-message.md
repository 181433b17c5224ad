# After `SIGUSR2`, a connection's `PUBLISH` passed the earlier message of its script

**Found by** an independent test of clients, on real processes, in 5 of 11 restarts during an outage of slot 0.

**Cause.** The old process still retried the script's message, and the new one did not know of it.

**Fix.** A connection is not handed over while it has a late message, as after a refusal or an unknown outcome.

**Cost.** The old process serves that connection until the outage ends.

**Test.** `TestConnectionWithALateMessageIsHandedOverAfterIt` (removed in de38e336).
