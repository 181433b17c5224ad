# A restore could rewind the message log of a slot

**Found by** a reading of the message log. A test then showed it.

**Cause.** A backup omits the log, but holds the unapplied parts of a spilled transaction. If that had published, its parts wrote an old header over the log, so positions and IDs repeated.

**Fix.** Such a transaction commits a marker among the records of the log. Its parts change the log only while the marker exists.

**Cost.** One read for each part.

**Test.** `TestRestoredSpillLeavesTheMessageLogAlone`.
