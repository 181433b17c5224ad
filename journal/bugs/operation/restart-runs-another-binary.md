# A restart for a rebuild ran whatever binary was now at its path

**Found by** a reading of the code.

**Symptom.** After a new release had been installed, a storage fault would upgrade the node unasked.

**Cause.** The process executed its path again.

**Fix.** If that file has been replaced or deleted, it executes `/proc/self/exe`. `ps` then names it `exe` until its next start.

**Test.** `TestRestartKeepsTheRunningBinary`.
