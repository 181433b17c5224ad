# A restore of many tags found an oversized one only after it had changed others

**Found by** a test on real processes.

**How it showed.** The dry run passed, and the restore stopped after about 255 of 301 tags. A killed restore had also printed neither its undo time nor its ID.

**Cause.** Only the write checked the leader's memory, and only the final report or error had the advice.

**Fix.** A pass before the first write, and the dry run, announce each tag's size. The advice is printed before the first change.

**Test.** `TestOversizedTagIsRefusedBeforeAnyTagChanges` in `test/archive`.
