# Outages of 3.4 to 4.4 s left no event

**Found by** an independent test of the status page in a browser.

**Cause.** An outage began at the leader's last heartbeat. A leader that has lost its followers keeps sending those, so the time started only when their last heartbeats expired, up to 2.5 s late.

**Fix.** It begins at the last heartbeat that shows a quorum.

**Cost.** That can be a second before the failure, so an outage of 2 s can get an event.

**Test.** `TestHistoryShowsAShortLossOfBothFollowers`.
