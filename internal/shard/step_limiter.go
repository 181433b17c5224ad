package shard

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxStepTurnInterval bounds the time between the shared turns of a destination.
	maxStepTurnInterval = 250 * time.Millisecond
	// minStepBackoff is the least time after which a step is sent without a turn. That time doubles with each such call.
	minStepBackoff = 500 * time.Millisecond
)

// stepLimiter lets the steps that one shard has not answered take turns. Their number grows during its outage, and
// their calls would saturate the replicas that need to elect a leader. The zero value is ready for use.
type stepLimiter struct {
	mutex sync.Mutex
	// destinations has the lowest peer address of each shard as its key.
	destinations map[string]*stepDestination
}

type stepDestination struct {
	nextTurnAt, answeredAt time.Time
	// turnCount selects the replica of a turn, because the next replica of every step may be the same failed one.
	turnCount int
}

// stepSchedule is the state of one step.
type stepSchedule struct {
	start, sentAt time.Time
	// callCount counts the calls without a turn, and roundCallCount the calls since the start or the shard's last answer.
	callCount, roundCallCount int
}

// repeatStep calls the replicas of listAddresses until one answers. It fails once isNeeded is false or ctx ends.
func (l *stepLimiter) repeatStep(
	ctx context.Context, listAddresses func() []string, isNeeded func() bool, callReplica func(context.Context, string) (stepResponse, error),
) (_ stepResponse, isDone bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, start := make(chan stepResponse, 1), time.Now()
	for schedule := (stepSchedule{start: start, sentAt: start}); isNeeded(); {
		addresses, now := listAddresses(), time.Now()
		delay := min(stepHedgeDelay+now.Sub(start)/10, time.Second)
		if address, isAdmitted := l.admitCall(&schedule, addresses, now, delay); isAdmitted {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, stepCallTimeout)
				defer cancel()
				response, err := callReplica(ctx, address)
				if err == nil {
					l.recordAnswer(addresses, time.Now())
					select {
					case responses <- response:
					default:
					}
				}
			}()
		}
		select {
		case response := <-responses:
			return response, true
		case <-ctx.Done():
			return stepResponse{}, false
		case <-time.After(delay):
		}
	}
	return stepResponse{}, false
}

// admitCall returns the replica that a step may call now. The step asks again after delay.
func (l *stepLimiter) admitCall(step *stepSchedule, addresses []string, now time.Time, delay time.Duration) (address string, isAdmitted bool) {
	if len(addresses) == 0 {
		return "", false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	destination := l.getDestination(addresses)
	if !destination.answeredAt.Before(step.sentAt) {
		step.roundCallCount = 0
	}
	counter := &step.callCount
	switch {
	case step.roundCallCount < len(addresses):
	case !now.Before(destination.nextTurnAt):
		destination.nextTurnAt, counter = now.Add(min(delay, maxStepTurnInterval)), &destination.turnCount
	case now.Sub(step.sentAt) < max(step.sentAt.Sub(step.start), minStepBackoff):
		// The backoff ends, because steps that a serving shard never answers may take all turns.
		return "", false
	}
	address = addresses[*counter%len(addresses)]
	*counter++
	step.roundCallCount, step.sentAt = step.roundCallCount+1, now
	return address, true
}

func (l *stepLimiter) recordAnswer(addresses []string, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getDestination(addresses).answeredAt = now
}

// getDestination requires l.mutex.
func (l *stepLimiter) getDestination(addresses []string) *stepDestination {
	if l.destinations == nil {
		l.destinations = map[string]*stepDestination{}
	}
	key := slices.Min(addresses)
	if l.destinations[key] == nil {
		l.destinations[key] = &stepDestination{}
	}
	return l.destinations[key]
}
