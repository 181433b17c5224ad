# `import files` held many copies of a large element

**Found by:** an independent test of import and export.

**Symptom:** A list of five elements of 20 MiB took 292 MB on two cores.

**Cause:** Both rounds, the request and the pipeline each had a copy, and every buffer grew in small steps.

**Fix:** Sending a large unit alone, from buffers of its size, still left two copies. The reader now returns a reference for each string of 512 KiB or more,
and decodes a large listpack in pieces. The string goes from the file to the socket, again at each retry. Costs: it is read once more, and its unit is not
pipelined. A stream entry of many smaller fields was [still held whole](file-import-holds-stream-entry.md).

**Test:** `TestFileImportHoldsFewCopiesOfALargeElement` and `TestReferencesResolveToTheStringsOfIntactAndDamagedFiles`.
