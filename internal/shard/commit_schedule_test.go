package shard

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// quorumRequest is an entry of writeCount writes or, if that is 0, a quorum round.
type quorumRequest struct {
	sentAt time.Time
	// commandCount is the number of commands that had executed at sentAt.
	commandCount, writeCount int
	finish                   func(replica.Outcome)
}

// modelGroup is a proposer that knows what its quorum has proven.
type modelGroup struct {
	committer       *committer
	futures         []CommitFuture
	entries, rounds []quorumRequest
	requestCount    int
	// The first confirmedCount commands precede a successful request, and the first committedCount writes are committed.
	confirmedCount, committedCount int
}

func newModelGroup() *modelGroup {
	g := &modelGroup{}
	g.committer, _ = newTestCommitter()
	g.committer.proposer, g.committer.schedule = g, commitSchedule{}
	return g
}

func (g *modelGroup) ProposeWithCommitNotice(entry []byte, _ func([]byte), done func(replica.Outcome, any)) {
	writeCount := strings.Count(string(DecodeEffects(entry)), "w")
	g.entries = append(g.entries, quorumRequest{time.Now(), len(g.futures), writeCount, func(outcome replica.Outcome) { done(outcome, nil) }})
	g.requestCount++
}

func (g *modelGroup) Confirm(done func(bool)) {
	g.rounds = append(g.rounds, quorumRequest{time.Now(), len(g.futures), 0, func(outcome replica.Outcome) { done(outcome == replica.Committed) }})
	g.requestCount++
}

// execute runs a read if effectBytes is 0, and otherwise a write.
func (g *modelGroup) execute(effectBytes int) CommitFuture {
	index := len(g.futures)
	g.futures = append(g.futures, g.committer.addRead())
	if effectBytes > 0 {
		g.futures[index] = g.committer.addEffects(append(make(effects.Effects, effectBytes-1), 'w'), nil, 0)
	}
	return g.futures[index]
}

func (g *modelGroup) finishOldest(queue *[]quorumRequest, outcome replica.Outcome) {
	if len(*queue) == 0 {
		return
	}
	oldest := (*queue)[0]
	*queue = (*queue)[1:]
	if outcome == replica.Committed {
		g.confirmedCount, g.committedCount = max(g.confirmedCount, oldest.commandCount), g.committedCount+oldest.writeCount
	}
	oldest.finish(outcome)
}

// findViolation checks the resolved futures against what the quorum has proven.
func (g *modelGroup) findViolation() string {
	writeCount, hasPending, hasFailure := 0, false, false
	for index, future := range g.futures {
		if future.hasEffects {
			writeCount++
		}
		if !future.IsResolved() {
			hasPending = true
			continue
		}
		outcome := future.Wait()
		switch {
		case outcome == NotExecuted && future.hasEffects && writeCount <= g.committedCount:
			return "a committed write is redirected"
		case outcome != Confirmed:
			hasFailure = true
		case hasPending || hasFailure:
			return "a command is confirmed before an earlier one"
		case writeCount > g.committedCount:
			return "a command is confirmed before the writes that it observed"
		case index >= g.confirmedCount:
			return "a command is confirmed by a request that was sent before it executed"
		}
	}
	return ""
}

const (
	meanArrivalInterval = time.Second / 6250
	syncTime            = 500 * time.Microsecond
	shortRoundTrip      = 100 * time.Microsecond
	// The margin covers the batches that follow a pause of the arrivals.
	maxRequestsPerSecond = int(time.Second/minCommitInterval) * 105 / 100
)

// traffic is a load and the group that serves it.
type traffic struct {
	// A round takes roundTrip, and an entry syncTime more.
	roundTrip, syncTime time.Duration
	effectBytes         int
	// clientCount, unless 0, bounds the unresolved commands. Otherwise they arrive at random.
	clientCount int
	// pollDelay, unless 0, separates the polls whose arrivals are submitted together.
	pollDelay time.Duration
}

// runTraffic returns the mean latency of the commands of the second of two seconds, and their number.
func (g *modelGroup) runTraffic(load traffic) (meanLatency time.Duration, commandCount int) {
	const step, stepsPerSecond = 50 * time.Microsecond, 20_000
	random, submittedCount, resolvedCount := rand.New(rand.NewPCG(1, 0)), 0, 0
	var total time.Duration
	for index := range 2 * stepsPerSecond {
		if index == stepsPerSecond {
			total, commandCount, g.requestCount = 0, 0, 0
		}
		time.Sleep(step)
		for len(g.rounds) > 0 && time.Since(g.rounds[0].sentAt) >= load.roundTrip {
			g.finishOldest(&g.rounds, replica.Committed)
		}
		for len(g.entries) > 0 && time.Since(g.entries[0].sentAt) >= load.roundTrip+load.syncTime {
			g.finishOldest(&g.entries, replica.Committed)
		}
		for resolvedCount < len(g.futures) && g.futures[resolvedCount].IsResolved() {
			resolvedCount++
		}
		if len(g.futures)-resolvedCount < load.clientCount || load.clientCount == 0 && random.Int64N(int64(meanArrivalInterval)) < int64(step) {
			g.execute(load.effectBytes)
			commandCount++
		}
		for ; index%max(int(load.pollDelay/step), 1) == 0 && submittedCount < len(g.futures); submittedCount++ {
			g.futures[submittedCount].Submit()
		}
		total += time.Duration(len(g.futures)-resolvedCount) * step
	}
	return total / time.Duration(commandCount), commandCount
}

func TestBatchesOverlapWhileTheRoundTripDominates(t *testing.T) {
	for _, load := range []traffic{
		{roundTrip: 3 * time.Millisecond},
		{roundTrip: 3 * time.Millisecond, syncTime: syncTime, effectBytes: 1},
		{roundTrip: 10 * time.Millisecond},
		{roundTrip: 10 * time.Millisecond, syncTime: syncTime, effectBytes: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newModelGroup()
			meanLatency, _ := g.runTraffic(load)
			// Without overlap, a command waits for half a commit more than its own.
			require.Less(t, meanLatency, (load.roundTrip+load.syncTime)*13/10, "%+v", load)
			require.Less(t, g.requestCount, maxRequestsPerSecond)
			require.Empty(t, g.findViolation())
		})
	}
}

func TestRequestsOfAPacedPollShareOneCommitAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollDelay = 2 * time.Millisecond
		g := newModelGroup()
		meanLatency, _ := g.runTraffic(traffic{roundTrip: shortRoundTrip, syncTime: syncTime, effectBytes: 1, pollDelay: pollDelay})
		require.LessOrEqual(t, g.requestCount, int(time.Second/pollDelay))
		require.Less(t, meanLatency, shortRoundTrip+syncTime+pollDelay*11/20)
		require.Empty(t, g.findViolation())
	})
}

func TestClientsThatWaitForTheirRepliesAreNotDelayed(t *testing.T) {
	// Several clients form two batches, which alternate.
	for clientCount, commitsPerCommand := range map[int]int{1: 1, 2: 2, 12: 2, 100: 2} {
		synctest.Test(t, func(t *testing.T) {
			_, commandCount := newModelGroup().runTraffic(traffic{roundTrip: shortRoundTrip, syncTime: syncTime, effectBytes: 1, clientCount: clientCount})
			undelayedCount := min(clientCount*int(time.Second/(shortRoundTrip+syncTime))/commitsPerCommand, 20_000)
			require.Greater(t, commandCount, undelayedCount*98/100, "%d clients", clientCount)
		})
	}
}

func TestStalledGroupGetsABoundedNumberOfBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newModelGroup()
		g.runTraffic(traffic{roundTrip: time.Hour, effectBytes: 1})
		require.Len(t, g.entries, maxInFlightCount)
	})
}

// TestOverlappingBatchesAreLinearizable finishes rounds and entries in any interleaving, and ends the
// leader term with several of both in flight.
func TestOverlappingBatchesAreLinearizable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overlapCount := 0
		for seed := range uint64(1000) {
			g, random := newModelGroup(), rand.New(rand.NewPCG(seed, 0))
			executeCommand := func() {
				if future := g.execute([]int{0, 0, 0, 0, 1, 1, 1, maxBatchBytes}[random.IntN(7+random.IntN(9)/8)]); random.IntN(3) > 0 {
					future.Submit()
				}
			}
			for range random.IntN(100) {
				time.Sleep(time.Duration(random.Int64N(int64(100*time.Millisecond)) >> random.IntN(10)))
				switch random.IntN(10) {
				case 0:
					g.finishOldest(&g.rounds, replica.Committed)
				case 1:
					g.finishOldest(&g.entries, replica.Committed)
				default:
					executeCommand()
				}
				require.Empty(t, g.findViolation(), "seed %d", seed)
			}
			if len(g.rounds) > 1 && len(g.entries) > 1 {
				overlapCount++
			}
			// The next leader commits a prefix of the entries. The committer learns of the end later than Raft.
			survivorCount := random.IntN(len(g.entries) + 1)
			failure := []replica.Outcome{replica.Dropped, replica.Unknown}[random.IntN(2)]
			for !g.committer.isEnded || len(g.rounds)+len(g.entries) > 0 {
				switch action := random.IntN(6); {
				case action == 0:
					g.committer.end()
				case action == 1:
					executeCommand()
				case action < 4:
					g.finishOldest(&g.rounds, replica.Dropped)
				case survivorCount > 0:
					survivorCount--
					g.finishOldest(&g.entries, replica.Committed)
				default:
					g.finishOldest(&g.entries, failure)
				}
				require.Empty(t, g.findViolation(), "seed %d", seed)
			}
			require.False(t, slices.ContainsFunc(g.futures, func(f CommitFuture) bool { return !f.IsResolved() }), "seed %d", seed)
		}
		require.Greater(t, overlapCount, 100, "too few schedules end with several rounds and entries in flight")
	})
}
