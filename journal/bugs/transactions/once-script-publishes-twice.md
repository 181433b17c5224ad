# A script under `ONCE` published at each retry

**Found by** an independent test of the core. The script published a message and returned an error, without writing a key. Each retry delivered the message again.

**Cause.** `ONCE` stores no token for a returned error if nothing was applied, and it counted only the writes of keys.

**Fix.** A message of `SPUBLISH` or `PUBLISH` counts too, so the token stores the error.

**Test.** `TestOnceStoresTheErrorThatAScriptReturnsAfterPublishing`.
