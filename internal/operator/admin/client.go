// Package admin is the operator's client of a slotkv cluster. It sends the
// methods of package api over RESP, so it needs only client addresses.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// defaultCallTimeout applies to a call whose context has no deadline.
	defaultCallTimeout = 30 * time.Second
	// seedProbeTimeout bounds the wait for a seed that has an alternative.
	seedProbeTimeout = 2 * time.Second
	// maxIsolatedSeedCount bounds the wait while the controllers have no leader, which each seed reports after 25 s.
	maxIsolatedSeedCount = 3
	// maxArgumentBytes is a node's limit for one argument. A longer request is sent in several.
	maxArgumentBytes = 32 << 20
)

// Client is safe for concurrent use.
type Client struct {
	respclient.Pool

	seeds     []string
	routers   []string
	seedIndex atomic.Uint32
}

// NewClient returns a client that reaches the controller through the first
// seed that answers. It connects on first use.
func NewClient(seed string, moreSeeds ...string) *Client {
	return &Client{seeds: append([]string{seed}, moreSeeds...)}
}

// ListSeeds returns the addresses given to NewClient, or the nodes that ResolveRouters has found.
func (c *Client) ListSeeds() []string { return c.seeds }

// CallController runs method on the controller's leader.
func CallController[Request, Response any](
	ctx context.Context, c *Client, method transport.Method[Request, Response], request Request,
) (Response, error) {
	return method.CallWith(request, func(body []byte) ([]byte, error) {
		return c.sendToSeed(ctx, "CONTROLLER", method.Name(), body)
	})
}

// CallSeed runs method on the first seed that answers.
func CallSeed[Request, Response any](
	ctx context.Context, c *Client, method transport.Method[Request, Response], request Request,
) (Response, error) {
	return method.CallWith(request, func(body []byte) ([]byte, error) {
		return c.sendToSeed(ctx, "NODE", method.Name(), body)
	})
}

// CallNode runs method on the node at clientAddress.
func CallNode[Request, Response any](
	ctx context.Context, c *Client, clientAddress string, method transport.Method[Request, Response], request Request,
) (Response, error) {
	return method.CallWith(request, func(body []byte) ([]byte, error) {
		return c.send(ctx, clientAddress, "NODE", method.Name(), body)
	})
}

// sendToSeed tries the next seed after a failed probe, a failed dial, a closed connection, or a seed that is starting or reaches no controller.
// Every method can be repeated, as the seed itself does across controllers. A timeout moves only later calls to the next seed.
func (c *Client) sendToSeed(ctx context.Context, target, method string, body []byte) (reply []byte, err error) {
	firstIndex := int(c.seedIndex.Load())
	var unknownOutcome error
	isolatedSeedCount := 0
	// The second round has no probes, so a slow seed is used if all others are down.
	for offset := range 2*len(c.seeds) - 1 {
		index := (firstIndex + offset) % len(c.seeds)
		if offset < len(c.seeds)-1 {
			if err = c.probeSeed(ctx, c.seeds[index]); err != nil {
				if c.seedIndex.Store(uint32((index + 1) % len(c.seeds))); ctx.Err() != nil {
					break
				}
				continue
			}
		}
		reply, err = c.send(ctx, c.seeds[index], target, method, body)
		isStarting := target == "NODE" && IsRefusal(err) && strings.Contains(err.Error(), transport.UnservedMethodText)
		if err == nil || IsRefusal(err) && !IsControllerUnreachable(err) && !isStarting {
			return reply, err
		}
		c.seedIndex.Store(uint32((index + 1) % len(c.seeds)))
		if IsRefusal(err) {
			if unknownOutcome, isolatedSeedCount = err, isolatedSeedCount+1; isolatedSeedCount == maxIsolatedSeedCount || offset >= len(c.seeds)-1 {
				break
			}
		} else if !respclient.IsDialError(err) {
			unknownOutcome = fmt.Errorf("%w; the outcome of the request is unknown", err)
			if networkError, ok := errors.AsType[net.Error](err); ok && networkError.Timeout() || ctx.Err() != nil {
				break
			}
		}
	}
	return nil, cmp.Or(unknownOutcome, err)
}

// probeSeed fails unless the seed replies. The kernel accepts connections and requests for a paused process.
func (c *Client) probeSeed(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	_, err := c.Do(ctx, address, "PING")
	if _, isReply := errors.AsType[respclient.ReplyError](err); err != nil && !isReply {
		return fmt.Errorf("node %s: %w", address, err)
	}
	return nil
}

func (c *Client) send(ctx context.Context, address, target, method string, body []byte) ([]byte, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	arguments := []any{"SLOTKV", target, method}
	for ; len(body) > maxArgumentBytes; body = body[maxArgumentBytes:] {
		arguments = append(arguments, body[:maxArgumentBytes])
	}
	reply, err := c.Do(ctx, address, append(arguments, body)...)
	if errorReply, ok := errors.AsType[respclient.ReplyError](err); ok {
		return nil, &refusalError{strings.TrimPrefix(errorReply.Error(), "ERR ")}
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	return reply.Bytes, nil
}

type refusalError struct{ message string }

func (e *refusalError) Error() string { return e.message }

// IsRefusal reports whether err is a node's error reply, as opposed to a network failure.
func IsRefusal(err error) bool {
	_, ok := errors.AsType[*refusalError](err)
	return ok
}

// IsPermissionDenied reports whether err is a node's refusal of the user's role, which no retry changes.
func IsPermissionDenied(err error) bool {
	refusal, ok := errors.AsType[*refusalError](err)
	return ok && strings.HasPrefix(refusal.message, "NOPERM")
}

// IsControllerUnreachable reports whether err is the refusal of a seed that has reached no leader of the controllers.
func IsControllerUnreachable(err error) bool {
	return IsRefusal(err) && strings.Contains(err.Error(), transport.NoLeaderText)
}

// GetStatus returns the cluster as the controller's leader sees it.
func (c *Client) GetStatus(ctx context.Context) (api.ClusterStatus, error) {
	return CallController(ctx, c, api.GetClusterStatus, api.Empty{})
}

// GetShard returns one shard of GetStatus.
func (c *Client) GetShard(ctx context.Context, id api.ShardID) (api.ShardStatus, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return api.ShardStatus{}, err
	}
	return status.FindShard(id)
}
