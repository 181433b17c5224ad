# A `SUBSCRIBE` during a broadcast stopped the router's other clients for seconds

**Found by** an independent test of the clients, on real processes.

**Cause.** A poller held its mutex while it queued up to 2,048 messages for all subscribers. A new subscription waited for it on a goroutine that serves other connections too.

**Fix.** A poller stops after the message that reaches 16,384 deliveries, and polls again from there. That also lets the new subscription register in time, which a release of the mutex alone would not.

**Cost.** The leader reads the rest of such a batch again.

**Test.** `TestPollerLeavesTheRestOfALargeFanOutToItsNextPoll`. The simulation lowers the limit to 2.
