# `ok-to-stop --machine` refused every machine beside a single controller

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** One host had one controller and three nodes with different labels. Each label was refused, because the controllers would lose their majority.

**Cause.** [An earlier fix](stop-check-omits-controller.md) added the only controller of a host to each of its machines.

**Fix.** A host with several labels and the cluster's only controller simulates several machines, and the controller belongs to none.

**Test.** `TestOnlyControllerBelongsToNoneOfTheMachinesOfItsHost`.
