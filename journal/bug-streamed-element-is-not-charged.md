# A large element late in a streamed reply is not charged to client memory

**Found by** a review of the [memory budget](memory-budget.md).

**Symptom.** Sixty concurrent `LRANGE` of a list that ends with an element of 8 MiB took a node with `--memory 256MiB` to 624 MiB.

**Cause.** A stream is charged a fixed estimate for its parts, and a part holds at least one element.

**Not fixed.** The reply has begun, so it cannot be refused. An attempt made such a stream wait, for at most 10 s, until three times the element's size fitted half of client memory.
The same run then reached 305 MiB. But an independent test showed that one slow reader delayed another client's `LRANGE` of 2 MB by 34 s, and that a write of 10 MB got `OOM`.
That is worse than a brief excess of memory, so the attempt was reverted. A fix must read an element in pieces, and the storage engine returns it whole.

**Test.** The known-bug script `streamed_elements_exceed_memory`.
