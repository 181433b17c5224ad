# Pipelined transactions passed the blocked clients of their router at a move

**Found by** an independent test of the router. They took 31 of 4,258 elements at handovers.

**Cause.** The order of waits and the request mode for pipelined transactions were written at the same time, and the former listed the older modes.

**Fix.** It applies to every mode that runs commands of a client.

**Cost.** None.

**Test.** `TestPipelinedTransactionsDuringAMoveServeTheBlockedClientsFirst`.
