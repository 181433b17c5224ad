# With four routers, queued large replies made clients resend their writes

**Found by** an independent test of the router. On a constant link of 200 Mbit/s, 9 of 55 transactions with a reply of 4 MB applied twice.

**Cause.** Each stream had its own [reply window](queued-replies-apply-writes-twice.md), but all shared the link. Eight replies took 1.3 s, after a wait of up to 0.7 s.

**Fix.** Streams also share a window of their node, unless their recent replies of that size class were fast. One window for all streams was rejected, because a slow or paused router would then refuse the writes of every other.

**Cost.** Routers with separate slow links, and routers that have had no fast reply yet, share two long replies at a time. Their other writes with long replies wait, and may get `UNAVAILABLE`.

**Test.** `TestSlowStreamsShareTheReplyWindowOfTheirNode`, `TestStreamsShareAWindowUnlessTheirRepliesAreFast`.
The expected failure of what remains is `many_routers_delay_large_replies`.
