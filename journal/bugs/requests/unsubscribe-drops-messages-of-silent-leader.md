# `UNSUBSCRIBE` discarded acknowledged messages if their leader was silent for 200 ms

**Found by** an independent test of the fix for `UNSUBSCRIBE`, on real processes.

**Cause.** The router gave up its wait for the earlier messages, and confirmed the command all the same.

**Fix.** It waits for the request timeout, which covers a failover, and then disconnects the client, as for any other gap.

**Cost.** In an outage, `UNSUBSCRIBE` closes its connection after 1.8 s. The test that expected a confirmation within 250 ms required the loss, and now expects the disconnect.

**Test.** `TestUnsubscribeWaitsForTheMessagesOfASilentLeader`, `TestOutageClosesAPipelineOfUnsubscriptionsAfterOneTimeout`.
