package respclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	maxAttemptCount       = 64
	immediateAttemptCount = 3
	retryDelayStep        = 10 * time.Millisecond
)

// IsRetryableCode reports whether an error code means "not executed, try again".
func IsRetryableCode(code string) bool {
	return code == "MOVED" || code == "TRYAGAIN" || code == "UNAVAILABLE" || code == "CLUSTERDOWN" || code == "LOADING"
}

// IsOverloadRefusal reports whether the text of an error reply is the refusal of an overloaded leader, which is still the right node to ask.
func IsOverloadRefusal(text string) bool {
	return strings.HasPrefix(strings.TrimPrefix(text, resp.PHPRedisRefusalPrefix), "UNAVAILABLE the shard is overloaded")
}

// Router sends commands to the owners of their slots, which it learns from redirects. It is safe for concurrent use.
type Router struct {
	Pool *Pool
	// ResendsCommands also retries after an unknown outcome, so a command may be executed twice.
	ResendsCommands bool

	Routes RouteTable
}

// Do is Connection.Do on the owner of slot id.
func (r *Router) Do(ctx context.Context, id slot.ID, args ...any) (reply resp.Value, err error) {
	err = r.WithOwner(ctx, id, func(c *Connection) error {
		reply, err = c.Do(ctx, args...)
		return err
	})
	return reply, err
}

// WithOwner is Pool.WithConnection on the owner of slot id. It calls use again while its error
// means that nothing was executed, for about 20 seconds.
func (r *Router) WithOwner(ctx context.Context, id slot.ID, use func(*Connection) error) (err error) {
	for attempt := range maxAttemptCount {
		if attempt >= immediateAttemptCount {
			if err := clock.Sleep(ctx, time.Duration(attempt)*retryDelayStep); err != nil {
				return err
			}
		}
		address := r.Routes.LocateSlot(id)
		if err = r.Pool.WithConnection(ctx, address, use); err == nil {
			return nil
		}
		reply, isReply := errors.AsType[ReplyError](err)
		code := resp.ParseErrorCode(string(reply))
		isNotExecuted, isUnknown := IsRetryableCode(code) || IsDialError(err), !isReply || code == "UNKNOWNOUTCOME"
		if isNotExecuted || isUnknown {
			r.Routes.HandleFailure(id, address, string(reply))
		}
		if isRetried := isNotExecuted || isUnknown && r.ResendsCommands; !isRetried || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("slot %d, after %d attempts: %w", id, maxAttemptCount, err)
}
