# SUBSCRIBE, SCRIPT and AUTH ignored --request-timeout

**Found by** an independent test with a timeout of 500 ms and paused nodes.

**Cause.** Their calls had no deadline, and the default was a constant.

**Fix.** The default is the configured timeout. Only the background refresh of the map keeps 1.8 s.

**Cost.** None.

**Test.** `TestCallsWithoutADeadlineHaveTheConfiguredTimeout`.
