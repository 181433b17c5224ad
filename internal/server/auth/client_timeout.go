package auth

import (
	"errors"
	"fmt"
	"time"
)

// These bound the timeout that a user or a connection declares.
const (
	MinClientTimeout = 100 * time.Millisecond
	MaxClientTimeout = 24 * time.Hour
)

// SetTimeout declares the time for which a user's connections wait for a reply, or for a whole pipeline. A timeout of 0 removes the declaration.
func SetTimeout(path, name string, timeout time.Duration, coversPipeline bool) error {
	return editUser(path, name, func(file *usersFile, index int) error {
		record := &file.Users[index]
		record.Timeout, record.TimeoutCoversPipeline = "", false
		if timeout != 0 {
			record.Timeout, record.TimeoutCoversPipeline = timeout.String(), coversPipeline
		}
		_, err := record.parseTimeout()
		return err
	})
}

func (r *userRecord) parseTimeout() (time.Duration, error) {
	if r.Timeout == "" && r.TimeoutCoversPipeline {
		return 0, errors.New("timeout_covers_pipeline is set without a timeout")
	} else if r.Timeout == "" {
		return 0, nil
	}
	timeout, err := time.ParseDuration(r.Timeout)
	if err != nil || timeout < MinClientTimeout || timeout > MaxClientTimeout {
		return 0, fmt.Errorf("the timeout is %q, expected a duration from %v to %v", r.Timeout, MinClientTimeout, MaxClientTimeout)
	}
	return timeout, nil
}

// GetTimeout returns the timeout that the named user has declared, or 0.
func (u *Users) GetTimeout(name string) (timeout time.Duration, coversPipeline bool) {
	if u == nil {
		return 0, false
	}
	declared := u.table.Load().accounts[name]
	return declared.timeout, declared.timeoutCoversPipeline
}
