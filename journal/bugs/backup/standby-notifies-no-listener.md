# A standby left broadcast caches stale, and subscribers without messages

**Found by** a tester, on real processes.

**How it showed.** `BCAST` on a standby invalidated nothing. After a switch, subscribers of the old primary stayed connected, and got no message.

**Cause.** A standby drops the events and the messages of its primary, and nothing told their readers.

**Fix.** Each apply adds the event `reload`. A demotion closes the filters of routers, whose next poll gets `READONLY`.

**Test.** `TestSwitchEndsSubscriptionsAndInvalidatesBroadcastCaches` in `test/archive`.
