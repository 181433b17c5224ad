# `top` listed the tokens of `ONCE` instead of the busy key

**Found by** an independent test as a user.

**Cause.** The sample took the request's first key, which is the token.

**Fix.** It takes the first key of the first command that runs, other than `ONCE`. That also covers transactions.

**Cost.** Two allocations for one operation in 64.

**Test.** `TestBusiestKeyUnderOnceIsTheWrappedKey`.
