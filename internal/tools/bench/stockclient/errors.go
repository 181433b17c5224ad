package stockclient

import (
	"context"
	"errors"
	"os"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const reasonPoolTimeout = "pool-timeout"

// classifyError returns the reason of a failure, and whether the attempt that ended with err had no effect.
func classifyError(err error) (reason string, isUnexecuted bool) {
	if reply, isReply := errors.AsType[redis.Error](err); isReply {
		return traffic.ClassifyErrorReply(reply.Error())
	}
	switch {
	case errors.Is(err, redis.ErrPoolTimeout):
		return reasonPoolTimeout, true
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		return traffic.ReasonTimeout, false
	default:
		return traffic.ReasonConnection, false
	}
}

// connectionObserver counts the attempts that ended without a reply. It is a redis.Limiter that allows everything,
// because no other interface of go-redis shows the attempts that it repeats.
type connectionObserver struct{ errorCount atomic.Int64 }

func (*connectionObserver) Allow() error { return nil }

func (o *connectionObserver) ReportResult(err error) {
	if err == nil || errors.Is(err, redis.ErrPoolTimeout) {
		return
	}
	if _, isReply := errors.AsType[redis.Error](err); !isReply {
		o.errorCount.Add(1)
	}
}
