# A missing part of a large transaction was applied as an empty one

**Found by** a reading of the code; it was not seen on a running cluster.

**Symptom.** A damaged store would have replicated a part of the transaction.

**Cause.** `ApplySpilledPart` ignored whether it had found the part.

**Fix.** It fails with `ErrMissingPart`. A leader then exits, as for any other inconsistent record, so that a replica with the
part can take over.

**Test.** `TestMissingPartOfASpilledTransactionIsAnError`.
