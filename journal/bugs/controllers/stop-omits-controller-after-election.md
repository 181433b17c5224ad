# `ok-to-stop --machine` omitted a controller after an election

**Found by** an independent test of the operator's tools.

**Symptom.** The command passed beside a silent controller, and the stop left one of three.

**Cause.** The labels came from the answers that the leader had collected, and a new leader had none.

**Fix.** The check reads the committed labels. A leader first asks each controller that it has not observed in its term (`commitLabels`).

**Cost.** Up to 1 s after an election beside a silent controller.

**Test.** `TestMachineIncludesTheControllersWithItsCommittedLabel`.
