# Copies of a script's body exceeded a transaction's limit

**Found by** an independent test of the router, with 5,000 `EVALSHA` of a script of 20 KB.

**Cause.** Each queued `EVALSHA` carried the body.

**Fix.** Only those up to the first that stores the script do. A read-only script and one inside `ONCE` may not store it, so a transaction of only those still has a copy for each.

**Cost.** None.

**Test.** `TestTransactionCarriesTheBodyOfAScriptOnce`.
