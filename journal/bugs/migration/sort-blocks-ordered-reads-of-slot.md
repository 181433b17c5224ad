# The sort of one large value blocked the ordered reads of its slot

**Found by** a check of the [fix for a mass expiry](../commands/expired-fields-block-tag.md).

**Symptom.** `HKEYS` of a small hash took 0.5 s during the first `HGETALL` of another hash of its slot, which had a million new fields.

**Cause.** All ordered indexes of a slot's unflushed records shared one mutex, under which they were sorted.
The code had a second route: the reader of a small value could be the one to merge all values into the shared index.

**Fix.** Each index has its own mutex. While the shared index lacks 65,536 records or more, each reader adds only 4,096 of them, and the
index of a value of that size is not evicted. `HKEYS` took under 50 ms in two runs.

**Test.** `TestLongSortOfOneValueDelaysNoReaderOfAnother`.
