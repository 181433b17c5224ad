# One wrong clock expired keys early, for good

**Found by** a review of the documented limits.

**Cause.** Expiry read the leader's wall clock. One that was a day ahead deleted every key with a shorter TTL, and made `ONCE` answer `EXPIRED`. One that was behind stored expiries that its successor found passed.

**Fix.** Expiry, the time that a leader gives to its followers' reads, and `TIME` inside a script or transaction use the physical clock that most machines have confirmed. That follows the monotonic clock, so a step has no effect before the next vote either.

Two cases have no fix. If most clocks are wrong alike, no process can observe it. And if all replicas restart and only two return, with clocks T and T + 1 day, the same readings arise from a short outage with one clock ahead, and from one of a day with one clock behind. A key with a TTL of an hour must exist in the first run and not in the second. The leader then uses its wall clock, because the alternative is to serve no key with an expiry until the third replica returns.
The second case was [fixed later](minority-of-clocks-expires-keys.md): the leader need not know the time to expire by the earlier clock and to refuse new TTLs.

**Cost.** A step of all clocks reaches expiry after the next vote, about a second later.

**Test.** `TestWrongClockOfALeaderChangesNoExpiry`.
