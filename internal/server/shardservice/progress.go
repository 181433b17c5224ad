package shardservice

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// reportProgressUntil serves all streams. A timer for each would cost several wakeups for nearly every request of a mostly idle router.
func (p *statePublisher) reportProgressUntil(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(clock.AlignPeriod(wire.RunningInterval)):
		}
		p.mutex.Lock()
		streams := slices.Collect(maps.Keys(p.streams))
		p.mutex.Unlock()
		for _, st := range streams {
			st.reportProgress()
		}
	}
}

// reportProgress tells the router which commands have worked since the last call. One that only waits is better fenced.
func (st *stream) reportProgress() {
	var frames []byte
	st.mutex.Lock()
	for id, c := range st.calls {
		switch hasProgress, isProducing := c.hasProgress.Swap(false), c.isProducing.Load(); {
		case !c.hasReply && (hasProgress || isProducing):
			frames = (&wire.Reply{CallID: id, Status: wire.StatusRunning}).AppendFrame(frames)
		case isProducing:
			frames = (&wire.Data{CallID: id}).AppendFrame(frames)
		}
	}
	if st.unlockOutput(append(st.output, frames...)); len(frames) > 0 {
		st.conn.Wake()
	}
}
