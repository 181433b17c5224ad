# A spool kept sending the entries that Raft sent too

**Found by** an independent test on real processes: a rebuild of 100 MiB over 20 MiB/s beside 11 MiB/s of writes, with a partition of 3 s after the installation.

**Symptom.** The new voter lagged for over a minute, so `ok-to-stop` did not pass. No answer was wrong.

**Cause.** A spool ends when the recipient has acknowledged all of it. It sent more whenever an eighth of the retained log was unsent, also once Raft had resumed.
A recipient with more lag than that got every entry twice, so writes above half the link's rate kept it from catching up.

**Fix.** The spool sends nothing new while Raft replicates to the recipient. The time from the empty start to health was 16, 36, 40, 43, 46, over 62 and over 96 s before,
and is 23, 23, 23, 25, 28 and 37 s.

**Test.** `TestSpoolEndsAlthoughTheRecipientKeepsLagging` in `internal/raft/replica`.
