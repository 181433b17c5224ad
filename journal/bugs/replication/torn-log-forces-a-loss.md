# A torn log left only a recovery that discarded writes of a running replica

**Found by** an independent check of the recovery fixes. The refusal of torn logs had caused it.

**Symptom.** One replica was dead, one had lost its store, and one lagged with a torn log. Only the last could be forced, which lost 200 of 200 keys that
the second had in its log. `trust-disks` reported that no replica waited. Killing processes under saturating writes tore a log in 17 of the check's 118 rounds.

**Cause.** Nothing resumed a torn log without all voters, and `force-recovery` ignores the log of a replica without a store.

**Fix.** `trust-disks` lists the replicas that still wait, and `--accept-torn-logs` resumes them. They respect the positions of the running voters, so this
loses no more than forcing. `force-recovery` refuses in the case above and names that command. It cannot be the default: the destroyed end could have held
writes that only the dead replica shares.

**Test.** `TestAcceptedTornLogKeepsTheEntriesOfALogOnlyReplica` and `TestZeroedLastSegmentResumesOnlyIfTornLogsAreAccepted`.
The expected failure of what remains is `accepted_torn_log_loses_write`.
