# Each stalled upload delayed all large requests by 2 s

**Found by** an independent test of the limits. Behind 40 stalled connections, a `SET` of 300 KiB took 63 s.

**Cause.** Each claim got a whole lease, even without input.

**Fix.** A lessee that waits for its client loses the lease after 1 s, and each consecutive one after half of the time before. A client that turns out to be alive resets that.

**Test.** `TestIdleLesseesTakeOneLeaseTogether` in `internal/server/scheduler`.
