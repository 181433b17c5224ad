# `LINSERT` and `LREM` met the limit of 64 MB outside `MULTI`

**Found by** an independent test of the commands.

**Symptom.** Both failed in the middle of a list with 30 elements of 5 MB.

**Cause.** A list was rebuilt in parts only if more than 16 elements had to move.

**Fix.** It is also rebuilt if the moved elements exceed 32 MB.

**Test.** `TestEditsOfLargeElementsHaveNoWriteLimit`.
