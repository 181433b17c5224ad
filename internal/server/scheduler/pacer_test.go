package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	simulatedDuration = 60 * time.Second
	simulatedLatency  = 600 * time.Microsecond
)

// simulatePolls serves rate random arrivals a second, and clientCount clients that send after each reply.
func simulatePolls(rate float64, clientCount int) (pollCount, commandCount int64) {
	const step = 50 * time.Microsecond
	var p pacer
	var nextPollAt, repliesDueAt time.Duration
	random, arrivedCount, answeredCounts := rand.New(rand.NewPCG(1, 0)), 0, map[time.Duration]int{}
	for now := time.Duration(0); now < simulatedDuration; now += step {
		commandCount += int64(answeredCounts[now])
		delete(answeredCounts, now)
		if random.Float64() < rate*step.Seconds() {
			arrivedCount++
		}
		haveClientsSent := clientCount > 0 && now >= repliesDueAt
		if now < nextPollAt || p.pollDelay == 0 && arrivedCount == 0 && !haveClientsSent {
			continue
		}
		if haveClientsSent {
			arrivedCount, repliesDueAt = arrivedCount+clientCount, now+simulatedLatency
		}
		answeredCounts[now+simulatedLatency], arrivedCount = arrivedCount, 0
		pollCount++
		nextPollAt = now + p.getPollDelay(now, commandCount)
	}
	return pollCount, commandCount
}

func TestIndependentArrivalsSharePolls(t *testing.T) {
	for rate, minCommandsPerPoll := range map[float64]int64{2000: 4, 6250: 12, 12_500: 14} {
		pollCount, commandCount := simulatePolls(rate, 0)
		require.GreaterOrEqual(t, commandCount/pollCount, minCommandsPerPoll, "rate %v", rate)
	}
}

func TestRareArrivalsAreNotDelayed(t *testing.T) {
	pollCount, commandCount := simulatePolls(500, 0)
	require.InDelta(t, commandCount, pollCount, 2)
}

func TestClientsThatWaitForTheirRepliesAreNotPaced(t *testing.T) {
	for _, clientCount := range []int{1, 2, 12, 100} {
		_, commandCount := simulatePolls(0, clientCount)
		require.Greater(t, commandCount, int64(clientCount)*int64(simulatedDuration/simulatedLatency)*98/100, "%d clients", clientCount)
	}
}

func TestRarePipelinesAreNotPaced(t *testing.T) {
	var p pacer
	for index := range int64(1000) {
		require.Zero(t, p.getPollDelay(time.Duration(index)*10*time.Millisecond, index*100))
	}
}

func TestHigherRateEndsPacing(t *testing.T) {
	var p pacer
	now, commandCount := time.Duration(0), int64(0)
	for ; p.getPollDelay(now, commandCount) == 0; commandCount++ {
		now += 500 * time.Microsecond
	}
	for start := now; p.getPollDelay(now, commandCount) > 0; commandCount += 12 {
		now += maxPollDelay
		require.Less(t, now-start, 2*rateWindow)
	}
}
