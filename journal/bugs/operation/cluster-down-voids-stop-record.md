# `cluster down` voided the stop record of its own node

**Found by** an independent test of the fix for the history of planned stops, which had caused it. Beside a dead machine, 4 of 4 reboots of the machine with the controllers' leader stopped a shard.

**Cause.** The controller stopped after the nodes, and lost the tokens that it had just given them.

**Fix.** A machine's only controller stops together with its nodes again, so its successor issues the tokens.

**Cost.** None.

**Test.** `TestOnlyControllerOfAMachineStopsWithItsNodes`.
