# `import files` held several copies of a stream entry with many fields

**Found by** a review of [the fix for large elements](file-import-memory-with-large-elements.md).

**Symptom.** An entry of 300 fields of 100 KB took 217 MB on two cores.

**Cause.** Only single strings of 512 KiB stayed in the file. Other fields were copied into the item, its encoding and its request.

**Fix.** One reference stands for all fields of an entry of that size. They are encoded from the file to the socket, with a second reader for the names that the entry shares with its node.

**Test.** `TestLargeStreamEntryOfSmallFieldsStaysInTheFile`.
