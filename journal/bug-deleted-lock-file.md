# A second controller ran on a directory whose `LOCK` file had been deleted

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** Two processes used one Raft log.

**Cause.** The second process created and locked a new file.

**Fix.** A process also locks the directory itself.

**Test.** `TestProcessRefusesADirectoryThatIsNotItsOwn`.
