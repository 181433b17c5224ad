package shard

import (
	"sync/atomic"
	"time"
)

// signal wakes all goroutines that wait for a condition. Its zero value is ready for use, and a
// broadcast without waiters costs one atomic operation.
type signal struct{ channel atomic.Pointer[chan struct{}] }

// broadcast must follow each change that can make a waiter's condition true.
func (s *signal) broadcast() {
	if channel := s.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}

func (s *signal) subscribe() <-chan struct{} {
	for {
		if channel := s.channel.Load(); channel != nil {
			return *channel
		}
		created := make(chan struct{})
		if s.channel.CompareAndSwap(nil, &created) {
			return created
		}
	}
}

// waitUntil evaluates isMet after each broadcast, and reports whether it held by deadline.
func (s *signal) waitUntil(deadline time.Time, isMet func() bool) bool {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for {
		changed := s.subscribe()
		if isMet() {
			return true
		}
		select {
		case <-changed:
		case <-timer.C:
			return false
		}
	}
}
