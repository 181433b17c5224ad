# A restart before a reservation ended that reservation

**Found by** an independent test of the operator's tools on real processes. Two of three controllers were reserved when the first had restarted less than 2 s earlier.

**Cause.** The reservation named the run that the state knew. The late observation of the current run counted as the reserved restart.

**Fix.** From cluster version 4 on, the leader asks each process for its run, and that run never ends the reservation.
A process that does not answer twice stays reserved for the whole duration, which can delay a rolling restart by that time. Comparing its start time
with that of the grant failed an independent test: a process that is still starting records a later one.

**Test.** `TestLateObservationOfARestartEndsNoReservation` and `TestFirstAnswerOfAStartingProcessEndsNoReservation`.
