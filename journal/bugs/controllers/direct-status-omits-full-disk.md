# Without the controllers, `status` omitted a full disk

**Found by** an independent test of the operator's tools on real processes. The warning disappeared when the controllers stopped.

**Cause.** The direct status ignored `IsDiskFull` and `DataFault` in the answers of the members.

**Fix.** It warns of both.

**Test.** `TestStatusWithoutControllersNamesAFullDiskAndTheRemedy`.
