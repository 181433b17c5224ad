package controller

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// minObservationInterval bounds the commits, and so the map versions, that heartbeats cause.
const minObservationInterval = 10 * time.Millisecond

// observationQueue commits the elections and returns that many heartbeats report as one command.
type observationQueue struct {
	due chan struct{}
	// stopped is closed when run returns.
	stopped chan struct{}

	mutex sync.Mutex
	// open collects observations while committing, which may be nil, is being committed.
	open, committing *observationBatch
}

type observationBatch struct {
	command  clusterstate.Observe
	openedAt time.Time
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

func newObservationQueue() *observationQueue {
	return &observationQueue{due: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// commitObservation returns once the Leaderships and UpNodes of observed are committed.
func (q *observationQueue) commitObservation(ctx context.Context, observed clusterstate.Observe) error {
	q.mutex.Lock()
	if q.open == nil {
		q.open = &observationBatch{openedAt: time.Now(), done: make(chan struct{})}
		concurrent.Signal(q.due)
	}
	batch := q.open
	batch.command.Leaderships = append(batch.command.Leaderships, observed.Leaderships...)
	batch.command.UpNodes = append(batch.command.UpNodes, observed.UpNodes...)
	q.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.err
	case <-q.stopped:
		return transport.NewNotLeaderError("")
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *observationQueue) run(ctx context.Context, commit func(context.Context, clusterstate.Command) error) {
	defer close(q.stopped)
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.due:
		}
		startedAt := time.Now()
		q.mutex.Lock()
		batch := q.open
		q.open, q.committing = nil, batch
		q.mutex.Unlock()
		batch.err = commit(ctx, batch.command)
		close(batch.done)
		q.mutex.Lock()
		q.committing = nil
		q.mutex.Unlock()
		time.Sleep(minObservationInterval - time.Since(startedAt))
	}
}

// hasBacklog reports whether nodes have long been waiting for a commit. They send no heartbeat meanwhile.
func (q *observationQueue) hasBacklog(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.committing != nil && now.Sub(q.committing.openedAt) > heartbeatMargin
}
