package shard

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// recordingProposer lets a test decide the result of each entry and quorum round.
type recordingProposer struct {
	payloads      []string
	proposals     []func(replica.Outcome, any)
	rounds        []func(bool)
	commitNotices []func([]byte)
}

func (p *recordingProposer) ProposeWithCommitNotice(entry []byte, onCommit func([]byte), done func(replica.Outcome, any)) {
	p.commitNotices = append(p.commitNotices, onCommit)
	p.payloads, p.proposals = append(p.payloads, string(DecodeEffects(entry))), append(p.proposals, done)
}

func (p *recordingProposer) Confirm(done func(bool)) { p.rounds = append(p.rounds, done) }

func newTestCommitter() (*committer, *recordingProposer) {
	p := &recordingProposer{}
	c := newCommitter(p, commitHooks{
		isApplicable: func([]byte) bool { return true }, onApplied: func(uint64) {}, onConfirmed: func(time.Duration) {},
		readExpiryMillis: new(Shard).readExpiryMillis,
	})
	// Otherwise a pause of the test would let batches overlap.
	c.schedule.meanLatency = time.Hour
	return c, p
}

func submitWrite(c *committer, payload string) CommitFuture {
	future := c.addEffects(effects.Effects(payload), nil, 0)
	future.Submit()
	return future
}

func submitRead(c *committer) CommitFuture {
	future := c.addRead()
	future.Submit()
	return future
}

func TestPendingFutureOfAnEarlierLeaderTermBlocksItsSuccessor(t *testing.T) {
	for outcome, expected := range map[replica.Outcome]bool{replica.Committed: false, replica.Dropped: true} {
		c, p := newTestCommitter()
		isSuperseded := false
		c.isSuperseded = func() bool { return isSuperseded }
		write := submitWrite(c, "first")
		require.False(t, write.BlocksSuccessor())
		isSuperseded = true
		require.True(t, write.BlocksSuccessor())
		p.proposals[0](outcome, nil)
		require.Equal(t, expected, write.BlocksSuccessor())
	}
}

func TestCommandsAccumulateWhileBatchesAreInFlight(t *testing.T) {
	c, p := newTestCommitter()
	submitWrite(c, "first")
	submitWrite(c, "a")
	last := submitWrite(c, "b")
	require.Len(t, p.payloads, 1)
	p.proposals[0](replica.Committed, nil)
	require.Equal(t, "ab", p.payloads[1])
	require.False(t, last.IsResolved())
}

func TestBatchIsConfirmedAtItsCommitAndStaysInTheOverlayUntilItApplies(t *testing.T) {
	for outcome, isAppliedExpected := range map[replica.Outcome]bool{replica.Committed: true, replica.Unknown: false} {
		c, p := newTestCommitter()
		isReleased := false
		c.onApplied = func(uint64) { isReleased = true }
		write, read := submitWrite(c, strings.Repeat("a", minEarlyConfirmationBytes)), submitRead(c)
		p.commitNotices[0](nil)
		p.rounds[0](true)
		require.Equal(t, [2]Outcome{Confirmed, Confirmed}, [2]Outcome{write.Wait(), read.Wait()})
		require.False(t, isReleased)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := write.waitUntilApplied(cancelled)
		require.ErrorIs(t, err, context.Canceled)

		p.proposals[0](outcome, nil)
		isApplied, err := write.waitUntilApplied(t.Context())
		require.NoError(t, err)
		require.Equal(t, [2]bool{isAppliedExpected, isAppliedExpected}, [2]bool{isApplied, isReleased})
		require.Equal(t, Confirmed, write.Wait())
	}
}

func TestBatchThatApplyWillRejectIsNotConfirmedAtItsCommit(t *testing.T) {
	c, p := newTestCommitter()
	c.isApplicable = func([]byte) bool { return false }
	write := submitWrite(c, strings.Repeat("a", minEarlyConfirmationBytes))
	p.commitNotices[0](nil)
	require.False(t, write.IsResolved())
}

func TestEntryHoldsEveryStripeAndEndsWithTheEffectsThatFillIt(t *testing.T) {
	c, p := newTestCommitter()
	counted, last := strings.Repeat("c", maxUncountedBytes), strings.Repeat("l", maxBatchBytes)
	first := c.addEffects(effects.Effects("a"), nil, 3)
	c.addEffects(effects.Effects("b"), nil, 1)
	c.addEffects(effects.Effects(counted), nil, 3)
	require.Equal(t, first, c.addEffects(effects.Effects(last), nil, 1))
	require.NotEqual(t, first, submitWrite(c, "next"))
	p.proposals[0](replica.Committed, nil)
	require.Equal(t, []string{"ba" + counted + last, "next"}, p.payloads)
}

func TestReadNeverSharesAQuorumRoundThatStartedBeforeIt(t *testing.T) {
	c, p := newTestCommitter()
	first, second := submitRead(c), submitRead(c)
	p.rounds[0](true)
	require.Equal(t, Confirmed, first.Wait())
	require.False(t, second.IsResolved())
}

func TestReadSharesTheOutcomeOfTheWritesItMayHaveObserved(t *testing.T) {
	for outcome, expected := range map[replica.Outcome][2]Outcome{
		replica.Committed: {Confirmed, Confirmed},
		replica.Dropped:   {NotExecuted, NotExecuted},
		replica.Unknown:   {Unknown, NotExecuted},
	} {
		c, p := newTestCommitter()
		write, read := submitWrite(c, "a"), submitRead(c)
		p.proposals[0](outcome, nil)
		require.False(t, read.IsResolved())
		p.rounds[0](true)
		require.Equal(t, expected, [2]Outcome{write.Wait(), read.Wait()})
	}
}

func TestUnconfirmedReadIsNotRedirectedPastALaterWrite(t *testing.T) {
	for outcome, expected := range map[replica.Outcome]Outcome{replica.Committed: Confirmed, replica.Dropped: NotExecuted} {
		c, p := newTestCommitter()
		read, write := submitRead(c), c.addEffects(make(effects.Effects, maxBatchBytes), nil, 0)
		p.rounds[0](false)
		require.False(t, read.IsResolved())
		p.proposals[0](outcome, nil)
		require.Equal(t, [2]Outcome{expected, expected}, [2]Outcome{read.Wait(), write.Wait()})
	}
}

func TestEndedLeaderTermNeverProposesTheOpenBatch(t *testing.T) {
	c, p := newTestCommitter()
	before := c.addEffects(effects.Effects("a"), nil, 0)
	c.end()
	require.Equal(t, NotExecuted, before.Wait())
	require.Equal(t, NotExecuted, submitWrite(c, "b").Wait())
	require.Equal(t, NotExecuted, submitRead(c).Wait())
	require.Empty(t, p.payloads)
}

func TestBacklogIsReportedUntilItCommits(t *testing.T) {
	c, p := newTestCommitter()
	c.addEffects(make(effects.Effects, maxBacklogBytes), nil, 0)
	require.True(t, c.isBacklogged())
	p.proposals[0](replica.Committed, nil)
	require.False(t, c.isBacklogged())
}
