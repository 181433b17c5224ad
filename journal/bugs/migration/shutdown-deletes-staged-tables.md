# A shutdown could delete the staged tables of entries that were still in the log

**Found by** the simulation's profile "archive".

**Symptom.** A follower that was stopping applied an import, and exited with "ingest table ...: no such file or directory".

**Cause.** A closed Raft log forgets its index, so the replica reported a first index beyond its last entry. A sweep that was still running took that for a truncation, and deleted the tables of every ended import.
The next start would have fetched them from a peer, or needed a rebuild. A read of entries that raced with the close could likewise report them as compacted, to the archiver or to an export.

**Fix.** A closed replica keeps reporting the first index of its stored log, and such a read fails with `ErrClosed`.

**Test.** `TestClosedReplicaReportsTheStartOfItsStoredLog`.
