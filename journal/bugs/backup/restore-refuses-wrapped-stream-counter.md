# `RESTORE` refused slotkv's own `DUMP` of a stream with 2^63 added entries

**Found by:** an independent test of import and export.

**Symptom:** After `XSETID ... ENTRIESADDED 9223372036854775807` and one `XADD`, `RESTORE` failed.

**Cause:** The counter is unsigned in the format, and was compared with the stream's length as a signed number.

**Fix:** Both checks compare unsigned numbers. The same report named values created by mutated payloads; after the fix, 150,000 mutations of five
types gave no value whose `DUMP` was refused.

**Test:** `TestRestoreAcceptsAStreamWhoseCounterHasWrapped`.
