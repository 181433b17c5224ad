# Direct subscribers stayed on the old primary after a switch

**Found by** a tester, on real processes.

**How it showed.** The connection stayed subscribed, and got no message. A standby also accepted a new `SSUBSCRIBE`, and `SPUBLISH`.

**Cause.** Only a handoff or the end of a leader term ended a direct subscription.

**Fix.** A slot that joins a standby notifies all its watchers, and the leader of a standby ends the streams to other nodes. A standby refuses subscriptions and publications.

**Test.** `TestSwitchEndsDirectSubscriptions` in `test/archive`.
