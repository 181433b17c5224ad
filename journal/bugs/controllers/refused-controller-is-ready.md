# A controller's `/readyz` passed after an immediate error

**Found by** an independent test of the operator's tools, by reading the code. It was shown only by the test below.

**Cause.** The check failed only at its timeout. A controller whose peers belong to another cluster is refused at once, and so counted as ready.

**Fix.** Any error fails the check, and is its reason.

**Test.** `TestControllerThatTheOthersRefuseIsNotReady`.
