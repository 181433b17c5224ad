# A leader's brief pause disables the relay for the next link failure (open)

**Found by** an independent test of the [fix for needless relays](slow-leader-causes-relays.md), which has caused it. It takes a link failure, a pause of 300 ms and another link failure within 10 s.

**Cause.** After one needless relay, the router starts none for 5 s while the stream is open. The stream closes after 2 s, beyond the request timeout.

**Not attempted.** The change stays, because without it overloaded shards did not recover. A longer delay in place of no relay may serve both.

**Test.** The known bug `flapping_link_disables_relay`.
