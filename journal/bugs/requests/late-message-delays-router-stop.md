# A script's late message kept a router alive for 20 s after `SIGTERM`

**Found by** an independent test of clients, on real processes. The port was closed meanwhile. Release 0.5.0 exited after 1.7 s.

**Cause.** `Router.Close` waited for all retries of the message during an outage of slot 0.

**Fix.** It waits for one request timeout, and leaves the rest to the messages' slots.

**Cost.** Such a message can be 45 s late, as after the death of its router.

**Test.** `TestStoppingRouterLeavesALateMessageToItsSlot`.
