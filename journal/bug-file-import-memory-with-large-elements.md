# `import files` held many copies of a large element

**Found by:** an independent test of import and export.

**Symptom:** A list of five elements of 20 MiB took 292 MB on two cores.

**Cause:** Both rounds, the request and the pipeline each had a copy, and every buffer grew in small steps.

**Fix:** A unit above 2 MiB is sent alone, from buffers of its size, which are freed before the next. The same import takes 88 MB. Such units are
no longer pipelined. The documented 30 MB for each core still do not cover an element of up to 32 MB, which is read whole, so the manual states that
addition.

**Test:** `TestFileImportHoldsFewCopiesOfALargeElement`.
