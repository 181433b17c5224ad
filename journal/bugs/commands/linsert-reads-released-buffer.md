# `LINSERT` of a large element replaced the later elements of a packed list with other bytes

**Found by** an independent test of the commands.

**Symptom.** An insertion of 256 KB or more near the middle of a list of at most 1 KB stored bytes of other keys, if another write
to the list was not yet applied.

**Cause.** `List.rebuild` read the old elements from `Record.Payload` across a partial commit, which releases the buffer that the
payload aliases.

**Fix.** The rebuild copies the payload. Test builds now overwrite the buffers of `bytepool`, of write sets and of a transaction's
reads on release (`invariants.PoisonBuffer`), so such a use fails without a race. The differential test ran once with parts of 64
bytes and that check, and showed no other instance.

**Test.** `TestLargeInsertionKeepsTheElementsOfAPackedList`.
