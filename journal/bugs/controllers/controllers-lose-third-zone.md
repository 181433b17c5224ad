# `controller replace` gave one zone the majority

**Found by** an independent test of the operator's tools.

**Symptom.** With nodes in two zones, the controller of a third zone moved into the first without `--unsafe-placement`.

**Cause.** The rule counted only the machines and zones of nodes, and two zones allow two members in one.

**Fix.** The controllers' own machines and zones count for their group, in the choice and in the warning.

**Test.** `TestControllersKeepAZoneWithoutNodes`.
