# A leader whose clock was ahead ended a reservation of a stop

**Found by** an independent test of the operator's tools on real processes. After an election of a controller that was 6 minutes ahead, a second machine passed `ok-to-stop --reserve 5m`.

**Cause.** One leader stored a wall-clock time, and the next compared it with its own clock.

**Fix.** From cluster version 4 on, a reservation stores its duration. The leader measures it with its monotonic clock and commits the expiry.
The cost is that each election starts the duration again.

**Test.** `TestReservationExpiresOnlyByTheElapsedTimeOfALeader`.
