# A membership that release 0.1.0 had forgotten was never repaired

**Found by** the simulation of the Raft core (`raft-core.md`).

**Symptom.** A replica that had fallen back to earlier members under 0.1.0 kept them after the upgrade, for as long as its group had a
leader.

**Cause.** A replica adopted a peer's membership only without a leader.

**Fix.** The probe of the peers' versions, which runs until an upgrade is committed, adopts a newer membership whose entry the replica has
already applied. This was not run on a directory of 0.1.0.

The other damage from an older release is now detected (`journal/bugs/storage/damaged-manifest-passes-for-its-end.md` and `journal/bugs/backup/truncated-manifest-undoes-unmarked-restore.md`).

**Test.** `TestForgottenMembershipIsRepairedUnderALeader`.
