# A node's former directory still counted as current after the node had run from a copy

**Found by** an independent test of operators' mistakes on real processes.

**Symptom.** A node ran from a copy of its directory at another path, and later started once with its former `dir`, while the leader was
down and the third replica lagged. The two elected a leader, and an acknowledged write was lost.

**Cause.** The name of the durability marker included the path, so the marker of the former path was never updated, and proved the outdated
log.

**Fix.** The marker is named after the group ID and the process's identity, so all copies share one. A marker that the log has outgrown is
deleted at the start. A marker of an earlier release still proves the first start after an upgrade, unless the new one contradicts it. An
earlier release finds no marker, so a downgrade counts as a reboot.

A run on another host or under another user ID cannot update this marker. See `journal/bugs/recovery/former-directory-on-another-host.md`.

**Test.** `TestFormerDirectoryIsNotProvenAfterARunFromACopy` failed before. `TestPathMarkerOfAnEarlierReleaseProvesALogUntilACopyHasRun` and
`TestMarkerThatALogHasOutgrownProvesNoOlderCopy` cover the other markers.
