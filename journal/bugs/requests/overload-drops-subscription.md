# node-redis lost its subscriptions when an overloaded slot moved

**Found by** an independent test of the stock clients.

**Cause.** The new owner refused its automatic `SSUBSCRIBE` with `UNAVAILABLE`, and it repeats one only after `MOVED`.

**Fix.** Neither overload nor a migration's throttle refuses `SSUBSCRIBE`, which reads and writes no key.

**Test.** `TestOverloadRefusesNoSubscription` and `TestSubscriptionBehindARefusedWriteIsAccepted` in `internal/server`.
