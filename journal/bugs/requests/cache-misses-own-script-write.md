# A cache returned the old value after its client's own script

**Found by** an independent test of clients. Through a router, 5% of node-redis's reads of a key that its script had computed and written were stale.

**Cause.** Only the declared keys of a write were invalidated with its reply.

**Fix.** A script that may write, or `ONCE`, invalidates the connection's tracked keys of its slot with its reply. A read that is unanswered when the script arrives is invalidated at once.

**Cost.** Such clients get more cache misses, and a tracked key is charged 96 bytes more.

**Test.** `TestScriptInvalidatesUndeclaredKeysWithItsReply`.
