package forwarding

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/scheduler"
)

const (
	// DefaultTimeout is below the shortest default reply timeout of a stock client.
	DefaultTimeout = 1800 * time.Millisecond
	// maxCallCount bounds the requests that wait for a leader that does not answer.
	maxCallCount = 64
)

// ErrNoAnswer is the error of a call that has failed after the request was sent.
var ErrNoAnswer = outcome.NewUnknown(outcome.NoAnswer).WithDetailf(
	"the shard's leader did not answer; the request may or may not have been executed")

// Client forwards the requests of all connections of a node.
type Client struct {
	endpoint *transport.Endpoint
	timeout  time.Duration
	calls    *semaphore.Weighted
}

// NewClient returns a client that waits for each reply for timeout. With a nil endpoint it executes nothing.
func NewClient(endpoint *transport.Endpoint, timeout time.Duration) *Client {
	return &Client{endpoint: endpoint, timeout: timeout, calls: semaphore.NewWeighted(maxCallCount)}
}

// ForwardRequest sends request to the peer at firstAddress and to the leaders that the peers name, in at most maxHops calls.
// It takes no context, because a cancelled call would have an unknown outcome. isCancelled, if set, precedes each call instead.
func (c *Client) ForwardRequest(firstAddress string, maxHops int, request Request, isCancelled func() bool) Reply {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	queueContext, cancelQueue := context.WithTimeout(ctx, scheduler.MaxWait)
	defer cancelQueue()
	if c.endpoint == nil || c.calls.Acquire(queueContext, 1) != nil {
		return Reply{}
	}
	defer c.calls.Release(1)
	result := Result{Leader: firstAddress}
	for hop := 0; hop < maxHops && result.Leader != "" && ctx.Err() == nil && (isCancelled == nil || !isCancelled()); hop++ {
		var err error
		result, err = sendRequest(ctx, c.endpoint, result.Leader, request)
		if isUnexecutedCall(err) {
			return Reply{}
		} else if err != nil {
			return Reply{Err: ErrNoAnswer}
		}
	}
	return result.DecodeReply()
}

// isUnexecutedCall reports whether the error of a call proves that the peer has executed nothing.
func isUnexecutedCall(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkError.Op == "dial" ||
		transport.HasCode(err, transport.CodeUnavailable) || transport.HasCode(err, transport.CodeNotLeader)
}
