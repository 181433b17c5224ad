# A large element late in a streamed reply was not charged to client memory

**Found by** a review of the [memory budget](../../memory-budget.md).

**Symptom.** Sixty concurrent `LRANGE` of a list that ends with an element of 8 MiB took a node with `--memory 256MiB` to 624 MiB.

**Cause.** A stream is charged a fixed estimate for its parts, and a part holds at least one element.

**Tried.** The reply has begun, so it cannot be refused. A first attempt made such a stream wait for client memory. One slow reader then delayed another client's
`LRANGE` of 2 MB by 34 s, and a write of 10 MB got `OOM`, so it was reverted.

**Fix.** No stream waits for another's client. A few streams read the store at a time, and entries above 128 KiB need a share of a pool, which is held only while
the part is encoded. A stream that waits for it holds no block. Readers then drop their copy of the entry. The encoded part is charged to client memory,
or, beyond a quarter of that, moves to an unlinked file. Without disk space it is charged regardless, and the limits for clients that do not read apply.

**Cost.** Two streamed replies are encoded at a time at `--memory 256MiB`, and four at 1 GiB. Under memory pressure, large elements are written to the page cache.

**Test.** `TestStalledStreamsOfLargeElementsStayWithinTheBudget` and `TestIteratorKeepsItsPositionWhileItWaitsForALargeEntry`. The reproduction peaks at 230 MiB.
