package auth

import (
	"fmt"
	"sync/atomic"
	"time"
)

// reloadRetryInterval follows a failed reload, whose cause may pass: a certificate can be valid only from the next second on.
const reloadRetryInterval = 5 * time.Second

// ReloadStatus holds the result of a process's last reload of credentials. It is safe for concurrent use.
type ReloadStatus struct{ lastError atomic.Pointer[error] }

// RecordResult follows each reload.
func (s *ReloadStatus) RecordResult(err error) { s.lastError.Store(&err) }

func (s *ReloadStatus) getError() error {
	if err := s.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

// StartRetryTimer returns a channel that receives when the last reload must be repeated. It is nil unless that has failed.
func (s *ReloadStatus) StartRetryTimer() <-chan time.Time {
	if s.getError() == nil {
		return nil
	}
	return time.After(reloadRetryInterval)
}

// ListWarnings describes a failed reload, and a certificate of credentials that expires soon.
func (s *ReloadStatus) ListWarnings(credentials ServerCredentials) (warnings []string) {
	if err := s.getError(); err != nil {
		warnings = append(warnings, fmt.Sprintf("the reload of the credentials failed, and the previous ones are in use: %v", err))
	}
	if expiresAt, isNear := credentials.GetExpiry(time.Now()); isNear {
		// Without the time of day, the certificates of one batch share a warning in the status.
		warnings = append(warnings, fmt.Sprintf("the TLS certificate or its issuer expires on %s; renew it and send SIGHUP", expiresAt.UTC().Format(time.DateOnly)))
	}
	return warnings
}
