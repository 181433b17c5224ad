# `cluster up` could not start a forgotten or added machine

**Found by** an independent test of the operator's tools on real processes. The nodes were refused and the controller was stopped with them. A grown file could also leave a shard without running nodes.

**Cause.** Nodes always asked for the shard of the initial placement, which the controllers refuse for an unknown node once that shard exists.

**Fix.** The nodes of a topology run with `--spare-if-formed`, so they become spares of a cluster that has formed. Earlier controllers ignore that field of the registration.
A plain `--shard` is still refused, because that reveals a wrong configuration.

**Test.** `TestTopologyStartsEachMachinesShare` adds a machine.
