# After a clean stop of a group, two intact replicas waited forever for the third

**Found by** the cluster simulation, which was then loosened (`check-of-directed-faults.md`), and again by an independent test on real
processes.

**Symptom.** All three replicas got SIGTERM, without a reboot. The two with the highest addresses started and served nothing.

**Cause.** A replica that had left the proof of a clean shutdown ignored its durability marker until its one witness answered.

**Fix.** That proof is removed (`journal/bugs/replication/reused-shutdown-proof.md`), so the marker suffices again.

**Test.** `TestAnyTwoMachinesResumeAfterACleanStop` and `TestAnyTwoMembersRestartAGroupThatStoppedTogether`. The cluster simulation no
longer runs `trust-disks`.
