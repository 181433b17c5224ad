# A crash during the record of a clean stop let two copies of the disk resume in turn

**Found by** `spec/clean_stop.pml`, once it had the record and the marker's update as two steps.

**Cause.** After such a crash, the marker also proves a copy from just before the record. That copy started without using up a token. A copy with the record then got both tokens, and voted with an old log.

**Fix.** The record is written twice, first without the witness's token. Every copy that the marker accepts beside a complete record must then use up a token.

**Cost.** One more sync in a stop beside a failed voter.

**Test.** `TestCopyWithoutTheLastWriteOfARecordUsesUpAToken`, and the model's variant `SINGLE_WRITE`.
