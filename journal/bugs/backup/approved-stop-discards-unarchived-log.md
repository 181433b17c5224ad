# `ok-to-stop` approved a restart that discarded the archive's backlog

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** During an outage of the archive, a drain waited for the last replica with the missing log. An approved restart of that replica let the drain end, and the outage became a gap.

**Cause.** A replacement does not wait for a replica that is down, and the check of a stop did not know of the wait.

**Fix.** The leader names that replica in its health, and the check refuses its stop. A stop without approval, or one approved before the replacement began, still counts as its failure.

**Cost.** That replica's maintenance waits for the archive, or for `archive stop`.

**Test.** `TestStopOfTheLastReplicaWithUnarchivedChangesIsRefused` in `test/archive`.
The expected failure of what remains is `restart_of_log_holder_leaves_archive_gap`.
