# `GEOPOS` of a score from 2^63 on differed from Valkey's

**Found by** a run of the differential test with 200,000 commands.

**Symptom.** A longitude was 180 instead of -180.

**Cause.** The score was converted through a signed integer, whose overflow Go leaves to the platform.

**Fix.** `libm.TruncateToUnsigned` converts it as C does on x86-64.

**Test.** `TestPositionsOfExtremeScoresMatchValkey`.
