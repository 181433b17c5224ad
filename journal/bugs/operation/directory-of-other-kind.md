# A node accepted a controller's directory, and the reverse

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** The process started as an empty member and wrote its files among the other's.

**Cause.** The two kinds use different file names, so each saw an empty directory.

**Fix.** A process exits if the directory holds the Raft log of the other kind.

**Test.** `TestProcessRefusesADirectoryThatIsNotItsOwn`.
