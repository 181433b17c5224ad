//go:build extended

package core

import (
	"cmp"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

// mutation removes a guard by replacing source text.
type mutation struct {
	file, original, replacement string
	// test is the scenario that must fail, if random schedules reach the guard too rarely.
	test string
}

var mutations = map[string]mutation{
	"an acknowledgement precedes the write": {"appender.go", "if !a.isWriting && len(a.queue) == 0 && !a.needsSync", "if !a.needsSync", ""},
	"a vote is not synced":                  {"appender.go", " || state.Vote != a.durableState.Vote", "", ""},
	"a read needs no quorum":                {"leader_term.go", "t.waiting = append(t.waiting, done)", "n.host.RunCallback(func() { done(true) })", ""},
	"any entry at the index commits":        {"leader_term.go", "case p.position == applied:", "case p.position.Index == applied.Index:", ""},
	"a timeout drops a proposal":            {"leader_term.go", "p.resolve(Unknown, nil)", "p.resolve(Dropped, nil)", ""},
	"a leader term starts before the apply": {"leader_term.go", " || n.applier.appliedIndex < n.last.Index", "", ""},
	"a commit notice overtakes the apply":   {"leader_term.go", " || p.position.Index != n.applier.appliedIndex+1", "", ""},
	"a rebooted disk is trusted":            {"node.go", "stored.freshness == raftlog.FreshnessProven", "stored.freshness != raftlog.FreshnessStale", ""},
	"no generation is fenced":               {"fencing.go", "g.Generation > m.Generation &&", "false &&", "TestSimulationWithForcedRecoveries"},
	"a restart checks no generation":        {"node.go", "isFirstCheckPending: isMember", "isFirstCheckPending: false", "TestSimulationWithForcedRecoveries"},
	"a fenced generation restarts":          {"node.go", "case d.metadata.SupersededBy != 0:", "case false:", "TestSimulationWithForcedRecoveries"},
	"a fenced generation resumes":           {"recovery_plan.go", "case own.SupersededBy != 0:", "case false:", "TestFencedReplicaCannotBeTrusted"},
	"an old generation keeps its log":       {"recovery.go", "discardsLog || d.isDiverged || admitted.Generation != d.metadata.Membership.Generation", "d.isDiverged", "TestSimulationWithForcedRecoveries"},
	"a generation reuses terms":             {"force_recovery.go", "termsPerGeneration = 1_000_000", "termsPerGeneration = 0", "TestSimulationWithForcedRecoveries"},
	"overload counts as a stall":            {"ticker.go", "t.unsaturatedTicks++; t.ownLoad.IsSaturated", "t.unsaturatedTicks++; false", "TestLeaderThatItsOwnLoadDelaysStays"},
	"overload counts as starvation":         {"transfer.go", " && !usesCPU", "", "TestLeaderThatItsOwnLoadDelaysStays"},
	"a delayed follower is a successor":     {"network.go", "n.ticker.delayedTicks > 0", "false", "TestLeaderStaysWhileItsFollowersShareItsSlowDisk"},
	"an only voter resumes alone":           {"recovery_plan.go", "if len(voters) == 1 {", "if false {", "TestOnlyVoterDoesNotResumeAloneAfterAReboot"},
	"a torn log is trusted":                 {"node.go", "isMember && stored.hasTornTail", "false", "TestSimulationWithDestroyedLogTails"},
	"a resumption is not announced":         {"resumption_count.go", "newest.Version < clusterversion.Release040", "newest.Version <= clusterversion.Latest", "TestSimulationWithFormerDirectories"},
	"a former directory connects":           {"network.go", " || n.involvesFormerCopy(sender.ID, counts)", "", "TestSimulationWithFormerDirectories"},
	"an incomplete leader serves":           {"leader_term.go", " || n.applier.isIncomplete", "", "TestSimulationWithPeerFaults"},
	"a half-open connection stays":          {"network.go", "l.unansweredTicks >= redialTicks", "false", "TestSimulationWithPeerFaults"},
	"a stale disk is trusted":               {"node.go", "stored.freshness == raftlog.FreshnessProven", "stored.freshness != raftlog.FreshnessUnknown", ""},
	"a vote ignores the vote floor":         {"election.go", "if candidate.IsBefore(n.recovery.voteFloor) {", "if false {", ""},
	"the vote floor is never removed":       {"recovery.go", "{ n.recovery.voteFloor = raftlog.Position{} }", "{}", ""},
	"a campaign ignores the vote floor":     {"election.go", " && !n.last.IsBefore(n.recovery.voteFloor)", "", ""},
	"a silent voter is skipped":             {"recovery_plan.go", "case !hasAnswered && in.isTrusted:", "case !hasAnswered && true:", ""},
	"the leader's match index is ignored":   {"recovery_plan.go", "peer.IsLeader && !in.holdsEntry(peer.Acknowledged)", "false", "TestReplicaThatLostAnAcknowledgedEntryGivesUpItsID"},
	"a resumed member votes again":          {"recovery.go", "state.Term < plan.term || state.Vote == raft.None {", "false && state.Vote == raft.None {", "TestResumedMemberDoesNotVoteTwiceInATerm"},
	"an empty replica bootstraps again":     {"recovery_plan.go", "case !peer.IsFresh:", "case false:", ""},
	"a restart keeps its old connection":    {"probe.go", "n.dropConnection(l.connection)", "", "TestAcknowledgementOfAPreviousProcessDoesNotCount"},
	"a snapshot always resets the log":      {"snapshot.go", "if d.log.Contains(descriptor.Position) {", "if false {", "TestSnapshotKeepsLaterEntries"},
	"a snapshot keeps the old membership":   {"snapshot.go", "updated.Membership = descriptor.Membership", "", ""},
	"a recovered membership is not saved":   {"transition.go", "err := d.saveMetadata(d.metadata);", "err := error(nil);", "TestMembershipFoundInTheLogSurvivesItsTruncation"},
	"a learner stores its promotion early":  {"reconfiguration.go", "request.GetCommit() < n.leadership.lastChangeIndex", "false", "TestPowerLossDuringAPromotion"},
	"a removal needs no remaining quorum":   {"membership.go", "keepsQuorumWithout(current, previous.ID, health.isActive)", "true", "TestRebootBesideALostDiskKeepsTheQuorum"},
	"a report omits committed changes":      {"probe.go", "next.Index <= commitIndex", "commitIndex == 0", "TestReportIncludesCommittedChangesThatHaveNotApplied"},
	"a snapshot waits for the membership":   {"library.go", "index == 0", "index < s.node.metadata.Membership.Index", "TestLeaderWithAnUnappliedMembershipSendsASnapshot"},
	"a candidate wins before its sync":      {"node.go", "if n.deferVote(message) {", "if false {", ""},
	"a retiring leader does not drain":      {"transfer.go", "l.isDraining = cause == CauseRemoval", "", "TestRetiringLeaderLearnsTheOutcomeOfItsProposals"},
	"a committed membership is not adopted": {"recovery_plan.go", "case in.isRunning && !hasLeader &&", "case false &&", "TestVotersLearnOfARemovalFromTheRemovedMember"},
	"a removed member is released at once":  {"reconfiguration.go", "condition.appliedIndex >= current.Index", "condition.appliedIndex >= 0", "TestReleasedMemberIsNotNeededAfterTheLeaderLosesItsDisk"},
	"a transfer never times out":            {"transfer.go", "l.transferTicks < transferTimeoutTicks", "true", "TestFailedTransferStartsANewLeaderTerm"},
	"an uncommitted base counts as applied": {"stored_state.go", "base.Index > commitIndex {", "false {", "TestLogWithAnUncommittedBaseIsDiscarded"},
	"a rejoin shrinks the quorum":           {"membership.go", "!previous.IsVoter || current.canSpareVoter()", "true", "TestSecondRejoinDoesNotLeaveOneVoter"},
	"a join request never expires":          {"reconfiguration.go", "l.requests.dropContradicted(current, health)", "", "TestJoinRequestExpiresWhenThePreviousMemberAnswers"},
	"a log-only leader serves":              {"leader_term.go", " || n.applier.isLogOnly", "", "TestSimulationWithStoreLoss"},
	"a log-only leader sends a snapshot":    {"library.go", " || s.node.applier.isLogOnly", "", "TestSimulationWithStoreLoss"},
	"a log-only leader stays":               {"log_only.go", "return n.applier.lacksData() &&", "return false &&", "TestLogOnlyReplicaPassesItsLogToALaggingOne"},
	"a log-only leader admits nobody":       {"reconfiguration.go", "(n.applier.isLogOnly || ", "(", "TestLogOnlyLeaderAdmitsTheOnlyReplicaWithData"},
	"an old snapshot replaces the log":      {"snapshot.go", "descriptor.Position.Index < base.Index", "base.Index == 0", "TestLogOnlyReplicaRefusesASnapshotBeforeItsLog"},
	"a follower reads before its apply":     {"read_index.go", "s.answered[0].Index <= n.applier.appliedIndex", "true", ""},
	"a follower read needs no quorum":       {"read_index.go", "id == n.metadata.MemberID || id == otherID", "true", "TestFollowerBesideAnIsolatedLeaderOfFiveAllowsNoRead"},
	"a read joins a sent round":             {"read_index.go", "\tif n.reads.open == nil {", "\tif n.reads.sent != nil {\n\t\treturn n.reads.sent\n\t}\n\tif n.reads.open == nil {", ""},
	"a new leader answers a read request":   {"read_index.go", " && n.leadership.leaderTerm != nil", "", ""},
	"any answer ends a read round":          {"read_index.go", " || answer.GetIndex() != round.id", "", ""},
	"a rejected read is allowed":            {"read_index.go", "case answer.GetReject():", "case false:", ""},
	"a restore blocks an election":          {"election.go", "n.host.CancelRestore()", "", "TestSilentLeaderIsReplacedDuringARepair"},
	"a stop token serves two processes":     {"clean_stop.go", "cmp.Or(t.ClaimedBy, incarnation)", "cmp.Or(incarnation)", "TestOldDiskWithARecordedStopNeverVotes"},
	"no claim contests a stop token":        {"clean_stop.go", " || t.ClaimedBy != incarnation", "", "TestKeptIncarnationProvesNothingAfterARunOnAnotherHost"},
	"old tokens are claimed twice":          {"clean_stop.go", " || (record.WitnessToken|record.RegistryToken)&1 != 0", "", "TestKeptIncarnationProvesNothingAfterARunOnAnotherHost"},
	"an incarnation outlasts its run":       {"transition.go", "return d.log.DeleteIncarnation()", "return nil", "TestOldDiskWithARecordedStopNeverVotes"},
	"no incarnation is kept":                {"clean_stop.go", "log.KeepIncarnation(drawn)", "drawn", "TestCrashesAfterTheClaimsUseUpNoToken"},
	"a record takes one write":              {"clean_stop.go", "err := d.saveMetadata(updated); err != nil", "err := error(nil); err != nil", "TestCopyWithoutTheLastWriteOfARecordUsesUpAToken"},
	"a marker ignores a recorded stop":      {"node.go", "case d.metadata.CleanStop != nil:", "case false:", "TestOldDiskWithARecordedStopNeverVotes"},
	"a marker needs no granted claim":       {"clean_stop.go", "(s.claim == ClaimGranted ||", "(s.claim != ClaimUnanswered ||", "TestOldDiskWithARecordedStopNeverVotes"},
	"a record needs no granted claim":       {"clean_stop.go", "s.claim == ClaimGranted && witness", "witness", "TestOldDiskWithARecordedStopNeverVotes"},
	"a record needs no witness":             {"clean_stop.go", " && witness.StopToken.isGranted(record.WitnessToken, n.config.Incarnation)", "", "TestOldDiskWithARecordedStopNeverVotes"},
	"trust ignores a recorded stop":         {"recovery.go", " && stop.allowsTrust,", ",", "TestOldDiskWithARecordedStopNeverVotes"},
	"a degraded leader stays":               {"transfer.go", " && !n.transferIfDegraded()", "", "TestDegradedLeaderHandsOverAndRecoversWithoutRequests"},
	"a degraded follower campaigns first":   {"election.go", " && !n.isDegraded()", "", "TestDegradedFollowerIsTheLastChoiceAsLeader"},
	"a move takes two steps":                {"joint_change.go", "(!m.hasRetiringVoter() ||", "(m.Index > 0 ||", "TestSimulationWithJointChanges"},
	"a move overtakes a rebuild":            {"joint_change.go", "next.hasAllVoters() &&", "len(next.IncomingIDs) > 0 &&", "TestMoveWaitsForARebuildThatDoesNotWaitForIt"},
	"a rebuild waits for a move":            {"membership.go", "next.SourceAddresses = current.Addresses", "", "TestMoveWaitsForARebuildThatDoesNotWaitForIt"},
	"a retiring leader stays in an upgrade": {"membership.go", "return removeMember(leaderID)", "", "TestMoveOfAnEarlierReleaseEndsWithTheRemovalOfItsLeader"},
	"a restart forgets the outgoing voters": {"membership.go", "state.VotersOutgoing = sets[1]", "", "TestSimulationWithJointChanges"},
	"a quorum ignores the outgoing voters":  {"membership.go", "!m.isJoint() ||", "true ||", "TestQuorumOfAJointChangeIsAMajorityOfBothSets"},
	"only a leader relays probes":           {"probe.go", "n.isLeader() && !n.isMemberActive", "!n.isLeader() || !n.isMemberActive", "TestGroupResumesAfterAPowerFailureWithOneFailedLink"},
}

// TestSimulationCatchesRemovedGuards builds the simulation against each mutation and expects a failure.
func TestSimulationCatchesRemovedGuards(t *testing.T) {
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlayPath := mutationtest.WriteOverlay(t, mutation.file, mutation.original, mutation.replacement)
			mutationtest.SkipIfUnchanged(t, mutation.file)
			output, err := exec.Command("go", "test", "-vet=off", "-tags=extended", "-overlay", overlayPath, "-failfast", "-run", "^"+cmp.Or(mutation.test, "TestSimulation")+"$", ".",
				"-args", "-serial").CombinedOutput()
			require.Error(t, err, "no schedule failed")
			failure := regexp.MustCompile(`--- FAIL: (?:\S+ \S+\s+--- FAIL: )?(\S+)`).FindSubmatch(output)
			require.NotNil(t, failure, "%s", output)
			t.Logf("caught by %s: %s", failure[1], regexp.MustCompile(`violated at .*`).Find(output))
		})
	}
}
