# A script that drained a list with a named field exceeded its time limit

**Found by** an independent check of [the limits of table layouts](lua-layouts-exceed-limits.md). Release 0.3.0 did not have it.

**Symptom.** After 5,000 records, draining 50,000 elements with `table.remove(queue, 1)` took over 1 s.

**Cause.** The list's layout was frozen with a small array part, so each call searched the whole list for gaps.

**Fix.** A frozen layout cannot change, so the search is skipped. The script then took 0.5 s.

**Test.** `TestFrozenLayoutIsShiftedWithoutASearchForGaps`.
