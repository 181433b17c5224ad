# The end of a rotation closed a routed subscriber that had sent the new password

**Found by** an independent test of the clients, on real processes.

**Cause.** A subscription kept the credentials of its `SUBSCRIBE`.

**Fix.** `AUTH` continues the subscriptions at their positions with the new credentials, as a handover does.

**Cost.** The counts of subscribers can be off for one round trip.

**Test.** `TestSubscriberThatAuthenticatesAgainOutlastsItsFirstUser`.
