# A command failed when its seed was killed, despite other seeds

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with "connection reset".

**Cause.** A request with an unknown outcome was not sent to the next seed.

**Fix.** It is, unless it has timed out. Every method of the controllers is idempotent, because the seed repeats it too.

**Test.** `TestClientRepeatsARequestWhoseSeedHasClosedTheConnection`.
