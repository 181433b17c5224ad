package storage

import (
	"errors"
	"syscall"
	"time"
)

const diskFullRetryInterval = 200 * time.Millisecond

// retryWhileDiskFull repeats write until it ends with another result than ENOSPC.
func (s *Store) retryWhileDiskFull(write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if attempt == 0 {
			s.disk.options.Logger.Warn("waiting for disk space", "error", err)
		}
		select {
		case <-s.closed:
			return err
		case <-time.After(diskFullRetryInterval):
		}
	}
}
