# A blocked pop got WRONGTYPE at a restart or a failover

**Found by** an independent test of the router that set the awaited key to a string.

**Cause.** A resumed wait ran as a new command.

**Fix.** The first run of a wait ignores a value of another type as its later runs do, and a successor continues with the wait.

**Cost.** None.

**Test.** `TestValueOfAnotherTypeDoesNotEndAResumedPop`.
