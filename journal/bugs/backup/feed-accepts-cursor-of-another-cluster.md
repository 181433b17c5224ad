# A promoted standby accepted the cursors of its running primary

**Found by** reading the code.

**How it showed.** A consumer that moved to the promoted cluster got no error, and missed all changes there up to its cursor.

**Cause.** An ID was only a time, and both clusters had a history at that time.

**Fix.** An ID ends with eight characters of the cluster's ID, and another cluster answers `FEEDGAP`.

**Test.** `TestPromotedStandbyRefusesTheCursorsOfItsRunningPrimary` in `test/archive`.
