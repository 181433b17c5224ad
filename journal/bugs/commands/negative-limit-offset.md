# A negative `LIMIT` offset gave an empty range of a large sorted set (partly fixed)

**Found by** a differential test against Valkey.

**Symptom.** `ZRANGEBYSCORE key -inf +inf LIMIT -1 2` was empty for 200 members. Valkey returns the last one.

**Cause.** Valkey counts such an offset from the end in the encoding `skiplist`, and returns nothing in `listpack`. slotkv always did the latter.

**Fix.** The offset counts from the end if the set has over 128 members or one of over 64 bytes. A Valkey set that has shrunk below those limits keeps its encoding until it is
loaded again; slotkv answers as after that load.

**Valkey has no single answer for such a set.** After 129 members shrank to 126 and one with a score of -0 was added, a primary of Valkey 9.1 returned the last member and `-0`.
Its newly synchronized replica returned no member and `0`, as slotkv does. Storing the encoding would match the one and differ from the other, so the format was not changed.

**Test.** `TestSortedSetsOfBothEncodingsMatchValkey`. The known bug `replies_differ_from_valkey` shows the difference from the primary.
