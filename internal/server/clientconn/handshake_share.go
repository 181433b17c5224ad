package clientconn

import (
	"sync"
	"time"
)

const (
	// Handshakes get no more than minHandshakeShare of their processors once requests use fullUtilization of all. A request that finds
	// no idle connection dials, so handshakes that delay requests would cause further ones.
	minHandshakeShare = 0.1
	fullUtilization   = 0.5
	// maxHandshakeGap keeps the minimum if a step has mostly waited for its processor.
	maxHandshakeGap = 3 * time.Millisecond
	// utilizationWindow is the least time over which the requests' share is measured.
	utilizationWindow = 50 * time.Millisecond
)

// handshakeShare gives handshakes the CPU time that requests leave.
type handshakeShare struct {
	// getBusyDuration is as Loop.GetBusyDuration. If it is nil, handshakes may use all time of their processors.
	getBusyDuration func() time.Duration

	mutex        sync.Mutex
	sampledAt    time.Time
	busyDuration time.Duration
	utilization  float64
}

// computeGap returns the time for which a processor stays free of handshakes after a step of stepDuration.
func (s *handshakeShare) computeGap(stepDuration time.Duration, now time.Time) time.Duration {
	if s.getBusyDuration == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := now.Sub(s.sampledAt); elapsed >= utilizationWindow {
		busyDuration := s.getBusyDuration()
		s.sampledAt, s.busyDuration, s.utilization = now, busyDuration, (busyDuration-s.busyDuration).Seconds()/elapsed.Seconds()
	}
	share := max(1-s.utilization/fullUtilization, minHandshakeShare)
	return min(time.Duration(float64(stepDuration)*(1/share-1)), maxHandshakeGap)
}
