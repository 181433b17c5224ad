# Removing one user cut the reply of another

A router without `--user` had opened its streams as its first client. Removing that user ended another user's streamed reply after 233 of 400 elements.

**Found by** an independent test of the guards and limits.

**Cause.** A stream kept the session of the user who opened it.

**Fix.** When that session ends, the stream adopts any valid login, and closes only if it has none.

**Cost.** A relayed stream still ends with its opener, because the follower does not read its frames.

**Test.** `TestStreamStaysOpenWhileAnyOfItsLoginsIsValid`.
