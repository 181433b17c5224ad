package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/storage/space"
)

// restoreRetryInterval is the time after which a snapshot that did not fit may have become smaller.
const restoreRetryInterval = time.Minute

// ErrOldStateTooLarge accompanies ErrNoSpace if the disk can hold one copy of the store, but not
// two. Only an empty store can then receive the snapshot.
var ErrOldStateTooLarge = errors.New("the snapshot does not fit beside the old state")

// restoreRefusal describes a snapshot that did not fit.
type restoreRefusal struct {
	// minBytes is the spare space from which another transfer is worthwhile.
	minBytes  int64
	refusedAt time.Time
}

func (s *Store) getRecentRestoreRefusal() *restoreRefusal {
	if refusal := s.restoreRefusal.Load(); refusal != nil && time.Since(refusal.refusedAt) < restoreRetryInterval {
		return refusal
	}
	return nil
}

// guardRestoreSpace runs receive, which leaves no file if it fails. While the disk is as full as at
// the last failure, it fails at once, so that retries do not repeat the transfer.
func (s *Store) guardRestoreSpace(receive func() error) error {
	spareBytes := s.MeasureSpareBytes(space.BulkRepair)
	if refusal := s.getRecentRestoreRefusal(); refusal != nil && spareBytes < refusal.minBytes {
		err := checkSpareBytes(refusal.minBytes, spareBytes)
		if spareBytes > 0 && s.GetStats().DiskBytes > max(spareBytes, s.limits.tableBytes) {
			return fmt.Errorf("%w: %w", ErrOldStateTooLarge, err)
		}
		return err
	}
	err := receive()
	if errors.Is(err, ErrNoSpace) {
		// Another writer may have taken the space during the transfer, and its release must allow a retry.
		spareBytes = min(spareBytes, s.MeasureSpareBytes(space.BulkRepair))
		s.restoreRefusal.Store(&restoreRefusal{minBytes: spareBytes + s.limits.tableBytes, refusedAt: time.Now()})
		s.disk.options.OnRestoreRefused()
	} else if err == nil {
		s.restoreRefusal.Store(nil)
	}
	return err
}
