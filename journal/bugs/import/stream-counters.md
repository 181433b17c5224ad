# A stream with a wrong length failed a whole file, and a release left a wrong group lag

Both counters of a stream can be wrong or absent in what a source provides.

**Cause.** The decoder required the stored length to equal the entry count. Redis 7.0 and 7.2 replicate a delivery without `entries-read`.

**Fix.** The entries are counted, and the import names the key in a warning. For those versions, each replicated claim makes `entries-read` unknown,
so the lag is computed from the stream or is null.

**Test.** `TestWrongStoredLengthDoesNotChangeAStream` and `TestTranslatorRecordsWhatTheStreamOmits`.
