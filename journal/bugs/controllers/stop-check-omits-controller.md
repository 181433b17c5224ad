# `ok-to-stop --machine` omitted the machine's controller

**Found by** an independent test of the operator's tools on real processes. With one unlabelled spare on the host, the check passed beside a stopped controller, and the stop cost the controllers their majority.

**Cause.** A controller counted only if every node on its host had the label. Unlabelled nodes were omitted too.

**Fix.** Processes without a label belong to every machine that has a node on their host. Only a host with several controllers, which simulates several machines, keeps the old rule.

**Test.** `TestMachineIncludesTheUnlabelledProcessesOfItsHost`.
