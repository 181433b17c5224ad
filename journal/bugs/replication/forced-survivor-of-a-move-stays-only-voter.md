# The survivor of a forced recovery stayed the only voter during its own move

**Found by** an independent check of the joint changes, before their release.

**Symptom.** A was moving to D when B, C and D died. After `force-recovery` on A, the spares that replaced B and C stayed learners, so A acknowledged writes alone.

**Cause.** A spare waited for the joint change that removes A, and that waited for D.

**Fix.** A move that starts from the survivor of a forced recovery has no placement to preserve. Spares get their votes singly until the group has three voters.

**Cost.** Two of those three voters may share a zone until the move ends.

**Test.** `TestSurvivorOfAForcedRecoveryPromotesSparesBesideItsOwnMove`.
