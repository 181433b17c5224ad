# A blocking command that timed out left a client-side cache stale

**Found by** an independent test of clients. redis-py cached an empty `LRANGE`, and its `BLPOP` on that list timed out. No later push invalidated the entry. No release has this bug.

**Cause.** A router stopped tracking the written keys when it dispatched a blocking command, and attached their invalidation to the result. A timeout, an error and a handover dropped it.
The null reply of an `XREAD` that timed out also lacked its invalidation, although the router does not track its keys.

**Fix.** The written keys are invalidated at the dispatch, with the other keys of their slot. The invalidation of the read keys also follows a timeout.

**Cost.** None.

**Test.** `TestBlockingCommandThatTimesOutInvalidatesItsKeys`.
