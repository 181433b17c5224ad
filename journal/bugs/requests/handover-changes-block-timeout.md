# After a clock step, a handover changed the timeouts of blocked commands

**Found by** an independent test that set the clock back by an hour before `SIGUSR2`.

**Cause.** The start of the command travelled as a wall time.

**Fix.** The elapsed time travels beside it. The wall time only gives the client's rank.

**Cost.** The timeout grows by the time that the message is in transit.

**Test.** `TestRestoredBlockKeepsItsElapsedTimeDespiteAClockStep`.
