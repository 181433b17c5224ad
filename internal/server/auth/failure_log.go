package auth

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// failureLogBurst lines may be written at once, and then one in each second.
const failureLogBurst = 20

// FailureLog logs failed logins at a bounded rate.
type FailureLog struct {
	logger       *slog.Logger
	limiter      *rate.Limiter
	omittedCount atomic.Int64
}

// NewFailureLog accepts a nil logger for the default one.
func NewFailureLog(logger *slog.Logger) *FailureLog {
	return &FailureLog{logger: cmp.Or(logger, slog.Default()), limiter: rate.NewLimiter(rate.Every(time.Second), failureLogBurst)}
}

// RecordFailure omits the name of an unknown user, which may be a password in the wrong argument.
func (l *FailureLog) RecordFailure(user string, isKnownUser bool, clientAddress string) {
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	if !isKnownUser {
		user = "(unknown)"
	}
	l.logger.Warn("a login has failed", "user", user, "client", clientAddress, "omitted_failures", l.omittedCount.Swap(0))
}
