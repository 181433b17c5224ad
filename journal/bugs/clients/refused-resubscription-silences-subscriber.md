# A subscriber that reconnected during an outage never got a message again

**Found by** an independent test of the client libraries.

**Cause.** The router answered `SUBSCRIBE` with `UNAVAILABLE` and kept the connection. That cannot happen in Valkey, so ioredis, go-redis and redis-py do not repeat it.

**Fix.** The router closes the connection without a reply. After an error reply, ioredis would forget the channel.

**Cost.** A client sees a disconnect in place of an error, and reconnects until the outage ends.

**Test.** `TestSubscriptionInAnOutageClosesItsConnection` in `internal/router`.
