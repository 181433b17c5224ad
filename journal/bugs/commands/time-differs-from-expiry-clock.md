# A node's `TIME` is not the clock of its expiries (open)

**Found by** an independent test of expiry by the time of most machines, which has caused it. With the leader's clock an hour behind, a direct client's `SET key 1 EXAT` of `TIME` plus 600 expired at once.

**Cause.** `TIME` is corrected only in a script or transaction.

**Why it is open.** The fix is one condition, and was not made: the reproductions of 0.5.0's clock bugs, and any monitoring like them, read a machine's own clock by `TIME`. They must move to `server_time_usec` of `INFO` first.
The change stays, because its old bug deleted every client's keys under one wrong clock.

**Test.** `time_differs_from_expiry_clock.py` in `test/knownbugs`.
