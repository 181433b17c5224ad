# A long transaction never commits while its slot moves back and forth (open)

**Found by** an independent test of migrations.

**Symptom.** Ten attempts in a row failed while the slot's migrations followed each other faster than the transaction executed.

**Cause.** A cutover aborts the running transactions of its slots, so that none can delay it.

**Tried.** No fix was attempted. A cutover would have to wait for long writes, as it does for those of several entries.

**Test.** The known bug `migrations_starve_long_transaction`.
