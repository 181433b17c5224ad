# A consumer group had a wrong lag after `import release`

**Found by** an independent test of imports, on real processes.

**How it showed.** From Redis 7.2, a group reported a lag of 100 instead of 40.

**Cause.** That version does not replicate `entries-read`, and the importer trusted the count in a replica's snapshot.

**Fix.** It discards that count. The lag is then computed from the stream, or is null.

**Cost.** None.

**Test.** `TestReadCountOfAReplicaIsDiscarded` in `internal/operator/importer`.
