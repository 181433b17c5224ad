# `force-recovery --controller` failed if the seed was a spare

**Found by** an independent test of operators' commands.

**Symptom.** The command failed, although any node should relay it.

**Cause.** A node registered the method only when it opened a replica.

**Fix.** It registers the method at its start.

**Test.** The end of `TestForceRecoveryIsRefusedWhileTheControllersReachALeader`.
