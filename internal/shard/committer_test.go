package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/replica"
	"github.com/slotkv/slotkv/internal/storage"
)

// recordingProposer lets a test decide the result of each entry and quorum round.
type recordingProposer struct {
	payloads    []string
	proposals   []func(replica.Outcome, any)
	rounds      []func(bool)
	commitHints []func()
}

func (p *recordingProposer) ProposeWithCommitHint(entry []byte, onCommit func(), done func(replica.Outcome, any)) {
	p.commitHints = append(p.commitHints, onCommit)
	p.payloads, p.proposals = append(p.payloads, string(DecodeEffects(entry))), append(p.proposals, done)
}

func (p *recordingProposer) Confirm(done func(bool)) { p.rounds = append(p.rounds, done) }

func newTestCommitter() (*committer, *recordingProposer) {
	p := &recordingProposer{}
	return newCommitter(p, func(uint64, time.Duration) {}, func() {}), p
}

func submitWrite(c *committer, payload string) Ticket {
	ticket := c.addEffects(storage.Effects(payload), 0)
	ticket.Submit()
	return ticket
}

func submitRead(c *committer) Ticket {
	ticket := c.addRead()
	ticket.Submit()
	return ticket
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

func TestNextBatchIsProposedWhileThePreviousOneApplies(t *testing.T) {
	c, p := newTestCommitter()
	payload := string(make([]byte, minOverlappedApplyBytes))
	first, second := submitWrite(c, payload), submitWrite(c, payload)
	p.commitHints[0]()
	require.Len(t, p.payloads, 2)
	require.False(t, first.IsResolved())

	submitWrite(c, payload)
	p.commitHints[1]()
	require.Len(t, p.payloads, 2, "a stalled apply must not accumulate small batches")
	p.proposals[0](replica.Committed, nil)
	require.Len(t, p.payloads, 3)
	require.Equal(t, Confirmed, first.Wait())
	require.False(t, second.IsResolved())
}

func TestEntryHoldsEveryStripeAndEndsWithTheEffectsThatFillIt(t *testing.T) {
	c, p := newTestCommitter()
	counted, last := strings.Repeat("c", maxUncountedBytes), strings.Repeat("l", maxBatchBytes)
	first := c.addEffects(storage.Effects("a"), 3)
	c.addEffects(storage.Effects("b"), 1)
	c.addEffects(storage.Effects(counted), 3)
	require.Equal(t, first, c.addEffects(storage.Effects(last), 1))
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

func TestReadSharesTheFateOfTheWritesItMayHaveObserved(t *testing.T) {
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
		read, write := submitRead(c), c.addEffects(make(storage.Effects, maxBatchBytes), 0)
		p.rounds[0](false)
		require.False(t, read.IsResolved())
		p.proposals[0](outcome, nil)
		require.Equal(t, [2]Outcome{expected, expected}, [2]Outcome{read.Wait(), write.Wait()})
	}
}

func TestEndedTenureNeverProposesTheOpenBatch(t *testing.T) {
	c, p := newTestCommitter()
	before := c.addEffects(storage.Effects("a"), 0)
	c.end()
	require.Equal(t, NotExecuted, before.Wait())
	require.Equal(t, NotExecuted, submitWrite(c, "b").Wait())
	require.Equal(t, NotExecuted, submitRead(c).Wait())
	require.Empty(t, p.payloads)
}

func TestBacklogIsReportedUntilItCommits(t *testing.T) {
	c, p := newTestCommitter()
	isDrained := false
	c.onBacklogDrained = func() { isDrained = true }
	c.addEffects(make(storage.Effects, maxBacklogBytes), 0)
	require.True(t, c.isBacklogged())
	p.proposals[0](replica.Committed, nil)
	require.False(t, c.isBacklogged())
	require.True(t, isDrained)
}
