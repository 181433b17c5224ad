# The large result of a destructive read is lost with its leader (open)

**Found by** a review of the documented limits. `GETDEL` of 4 MB deletes the value and gets `UNKNOWNOUTCOME` if the leader dies during the reply.

**Cause.** A result above 1 MiB is streamed from a view of the old leader's store. The log entry holds only that the command has taken effect.

**Tried.** With `maxStoredResultBytes` at 16 MiB the script still fails, because a streamed result is not known at the commit. With `firstPartBytes` at 16 MiB too, it passes. That was not kept:

- `GETDEL` of 12 MB took 204, 208 and 257 ms instead of 40, 42 and 75 ms, on a loaded machine.
- By the table's limits, three such results displace all others of their router (32 MiB). A failover would then leave small writes with `UNKNOWNOUTCOME`.
- It only moves the limit. A popped collection may be larger than memory.

**Left to try.** A delete could keep the old version readable for a while, so that the fence returns a reference to it. That changes the stored format and garbage collection.
No server can close the last hop: RESP has no acknowledgement, so a result is also lost with its router or its connection. `LMOVE`, or a read before the delete, loses nothing.

**Test.** `large_result_is_lost_with_its_leader.py` in `test/knownbugs`.
A router can also lose such results [without a fault](results-above-client-memory-are-lost.md).
