# Some scores had other digits than in Valkey

**Found by** the differential test of sorted sets with seed 3.

**Symptom.** A score was `-2416523473655951000000`, and `-2416523473655951300000` in Valkey. Both parse to the same number.

**Cause.** Go prints the shortest digits. Valkey uses Grisu2, whose 64-bit approximation sometimes gives more digits or another last one.

**Fix.** slotkv uses Grisu2 with the same powers of ten. Numbers that a script passes to a command [keep the shortest digits](../upgrades/upgrade-changes-numeric-members.md).

**Test.** `TestDigitsOfScoresMatchValkey`, `TestFloatsHaveTheDigitsOfValkeyAndParseBack`.
