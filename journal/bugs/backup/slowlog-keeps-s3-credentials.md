# SLOWLOG kept S3 credentials

**Found by** an independent test of the limits.

**Cause.** It kept the first 128 bytes of the request of `SLOTKV NODE`.

**Fix.** It keeps only the name of the method, for `SLOTKV CONTROLLER` too.

**Test.** `TestSlowLogOmitsTheRequestOfAMethod` in `internal/server`.
