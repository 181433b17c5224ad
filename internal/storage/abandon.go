package storage

import (
	"context"
	"errors"
	"math"
)

// ErrAbandoned ends a wait for a table or a checkpoint that will not be written.
var ErrAbandoned = errors.New("the store is closing without writing its pending entries")

// Abandon prepares Close when a table of IngestTable will not arrive. The store writes no further table or
// checkpoint, so as after a crash the log must be replayed from the durable index, and nothing waits for either.
//
// Reads of the slots of a pending table then see incomplete contents. So the caller must first ensure
// that no result of a Txn can be committed or confirmed.
func (s *Store) Abandon() { s.abandon() }

// waitForWrite waits until done is closed, unless ctx ends or the store is abandoned.
func (s *Store) waitForWrite(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.abandoned.Done():
		return ErrAbandoned
	}
}

// copyWaitingSnapshots completes from memory the snapshots whose checkpoint was abandoned, because the
// reader of a View cannot be given an error. The checkpointer calls it last.
func (s *Store) copyWaitingSnapshots() {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, g := range s.frozen {
		for _, waiting := range g.snapshots {
			waiting.startCopy(s.frozen[:index+1], math.MaxInt64)
		}
	}
}
