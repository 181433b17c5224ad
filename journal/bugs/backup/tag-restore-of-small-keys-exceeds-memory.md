# `restore --tag` of many small keys exceeded `--memory`

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** 700,000 empty strings took a leader with 256 MiB to about 400 MiB.

**Cause.** The check counted only the bytes of the records.

**Fix.** It adds 512 bytes for each record. Cost: more tags need more memory or `--slots`.

**Test.** `TestTagRestoreCountsTheMemoryOfWrittenAndDeletedKeys`.
