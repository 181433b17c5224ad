# A second process with a node's peer address made its shard unreachable

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** A spare was started for 5 s with the leader's `peer-advertise`. Clients were redirected to the spare, also after it had
stopped.

**Cause.** The spare's registration replaced the client address of the running node, which never registered again.

**Fix.** Before it registers or opens its replica, a process calls its own advertised address, and exits if another process answers. If
nothing answers, it repeats the call in the background. A start takes 1 s longer where packets to the own address are dropped.

The controllers also make a node register again if its heartbeat comes from another process than the registered one.

**Test.** `TestProcessWithThePeerAddressOfARunningOneExits` and `TestHeartbeatOfAnUnregisteredProcessAsksForARegistration`.
