# Copies of the controllers' directories at new addresses disrupted the originals

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** The directories of three controllers were copied for a second cluster with other addresses. The originals logged errors, and
their status had warnings.

**Cause.** A replica did not compare its address with that of its stored member, so each copy dialed the original group under a member ID
that was in use. Only nodes had such a check, in `node.json`.

**Fix.** A replica refuses a log whose member has another address.

**Test.** `TestCopiedDirectoryIsRefusedAtAnotherAddress` failed before.
