# The tables of ended imports filled the disk

**Found** by 100 cutovers of 732 MB with killed leaders: a tmpfs held 87 GB.

**Cause.** Nothing bounded their size, only their age:

- The 30 s, and the log index that had to be discarded, were in memory. Each restart began both again.
- Successive migrations stage several gigabytes in 30 s.
- One resent table kept the tables of all imports for 10 s.
- Files were freed one at a time, at 250 MB/s at most, which is slower than an import.

**Fix.** The time and the index are stored beside the tables. The log is truncated at once if the unused tables exceed 1 GiB or the size of the store.
A resend keeps only its own import and later ones. One more file is freed at once for each GiB that is left.

**Test.** `TestRestartsDoNotPostponeTheDeletionOfTables`, `TestSuccessiveMigrationsDoNotAccumulateTables`.
