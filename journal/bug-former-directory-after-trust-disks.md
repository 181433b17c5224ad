# A replica that was down during a move with `trust-disks` accepts the former directory

**Found by** a reading of the fix in `bug-former-directory-on-another-host.md`.

**Symptom.** With C down, B ran from a copy on another host and acknowledged a write with A. B's former directory and C then elected a leader without A,
which served the old value.

**Cause.** Only A has the copy's resumption count. C and the former directory are in the same state as if the copy had never run.

**Fix.** None; the manual says to delete the former directory. Two designs were rejected by reasoning. Any rule that stops these two also stops two replicas
that merely restart while the third is down. And if `trust-disks` refused a moved directory, the operator would have to force a recovery, after which the
same two are an old majority that only a controller can fence; a moved directory would also have to be told from a recreated container.

**Test.** The script `former_directory_counts_after_trust_disks` is expected to fail.
