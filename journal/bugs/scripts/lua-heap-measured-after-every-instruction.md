# A script with 100,000 small tables ran into its time limit

**Found by** a rerun of a script from an independent test of the commands.

**Symptom.** Building 100,000 tables of two elements had not finished after a minute. It takes 0.3 s with 0.3.0.

**Cause.** Measuring the script's heap allocated enough to make the next measurement due, and took long enough for the timer of the next check to fire.

**Fix.** Allocations count from the end of a measurement.

**Test.** `TestHeapMeasurementDoesNotTriggerTheNext`.
