# A key that a transaction read beside a write was never invalidated

**Found by** an independent test of the fixes of messages, on real processes. Release 0.5.0 did not have it.

**Cause.** The router found the key tracked, and asked for no token. The write then forgot all keys of its slot, and their invalidation preceded the reply with the value.

**Fix.** A request that writes asks for a token for each key that it reads.

**Cost.** Such a read starts its own tracking call, and does not share that of another connection.

**Test.** `TestKeyThatATransactionReadsBesideAWriteStaysTracked`.
