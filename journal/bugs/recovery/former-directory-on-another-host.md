# A former directory voted after the node had run on another host or under another user

**Found by** a reading of the code, and then shown on real processes.

**Symptom.** A node ran from a copy under another user ID, and later from its former directory, while the leader was down and the third
replica lagged. An acknowledged write was lost.

**Cause.** Each host and user has its own durability markers, so the former marker still proved the former directory.

**Fix.** This was first thought undetectable, but the lagging replica does see the other run: without a marker,
that run asks every voter for its position. It now also announces a higher resumption count, which they store before they answer. Every
connection compares the counts, and a directory with a lower one rejoins as a new member. A second process at a member's address announces
nothing. The counts have their own file, because a restore can block the log's metadata for minutes.

The second round of probes made an intact replica rejoin in one simulated schedule, as the leader compacted its last acknowledged entry
meanwhile. The replica now remembers that entry's term from the first round.

**Cost.** A start after a reboot takes one more round trip and one synced file on each peer. The handshake is longer from cluster version 4 on.
If the other run began with `trust-disks` and never reached the lagging replica, neither of the two can know of it
(`journal/bugs/recovery/former-directory-after-trust-disks.md`).

**Test.** `TestFormerDirectoryDoesNotVoteAfterARunOnAnotherHost`, and `TestSimulationWithFormerDirectories`, which fails for two mutants
without the fix.
