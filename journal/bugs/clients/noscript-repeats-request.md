# A script ran twice when the resend of its request got NOSCRIPT

**Found by** an independent test of the client packages, whose proxy delivered first attempts after their resends. In 60 s, 131 scripts ran twice, and 35 transactions committed after `EXECABORT`.

**Cause.** `NOSCRIPT` was the one error that `REQUEST` did not store, on the wrong assumption that a router repeats such a request. The client loaded the script and ran it under a new identity. The delayed attempt then found the script, and no result.

**Fix.** `NOSCRIPT` is stored like any other error.

**Test.** `TestNoScriptIsTheResultOfEveryAttempt` in `internal/redis/command`.
