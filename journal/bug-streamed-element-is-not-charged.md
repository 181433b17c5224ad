# A large element late in a streamed reply was not charged to client memory

**Found by** a review of the [memory budget](memory-budget.md).

**Symptom.** Sixty concurrent `LRANGE` of a list that ends with an element of 8 MiB took a node with `--memory 256MiB` to 624 MiB.

**Cause.** A stream was charged a fixed estimate for its parts, and a part holds at least one element.

**Fix.** A stream that meets an element above 128 KiB waits until three times its size fits half of client memory, or no other such stream runs, for at most 10 s. Its reply has
begun, so it cannot be refused. The same run reached 305 MiB. A waiting stream still holds the element's block, and five later requests got `OOM`.

**Test.** `TestLargeElementOfAStreamedReplyIsCharged`, `TestAdmissionWaitsOnlyForOtherAdmissions`.
