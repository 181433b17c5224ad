# A replica that was down during a move with `trust-disks` accepted the former directory (fixed unless all controllers are out of reach)

**Found by** a reading of the fix in `journal/bugs/recovery/former-directory-on-another-host.md`.

**Symptom.** With C down, B ran from a copy on another host and acknowledged a write with A. B's former directory and C then elected a leader without A,
which served the old value. They also did so while C could reach A.

**Cause.** Only A had the copy's resumption count, and it told nobody but B, and B only after 300 ms without a leader.

**Fix.** A replica also announces its count to each controller, which keeps it in a file beside the generations, without a quorum. The check
for a newer generation, which precedes the first vote after a restart, fetches the counts of all members from the controllers and the peers.
The former directory then leaves Raft, and C refuses it. While a member is missing, the others repeat the counts for controllers that were down.

**What no design can fix.** Let B's former directory and C reach neither A nor a controller. Their disks, markers and messages are then the same
as if the copy had never run, where they must elect a leader: a shard restarts without its controllers. So the copy would have to
acknowledge nothing while C is down. But a host that is gone for good looks like one that is away, so the shard would need `force-recovery`, after which the
same two are an old majority. For the controllers' own group, the third controller is the only source.

**Cost.** A start after a reboot writes one synced file on each controller, and waits up to 1 s longer if one of them drops packets.

**Test.** Three of the four cases of `TestFormerDirectoryDoesNotVoteAfterATrustedRunOnAnotherHost` failed before. The script
`former_directory_counts_after_trust_disks` passed after the fix. It now stops all controllers too, and is expected to fail.
