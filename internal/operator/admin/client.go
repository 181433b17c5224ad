// Package admin is the operator's client of a slotkv cluster. It sends the
// methods of package api over RESP, so it needs only client addresses.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	dialTimeout = 2 * time.Second
	// defaultCallTimeout applies to a call whose context has no deadline.
	defaultCallTimeout = 30 * time.Second
	// maxArgumentBytes is a node's limit for one argument. A longer request is sent in several.
	maxArgumentBytes = 32 << 20
)

func init() {
	// go-redis logs every failed dial to stderr, and also returns it as an error.
	logging.Disable()
}

// Client is safe for concurrent use.
type Client struct {
	// Credentials must be set before the first call.
	Credentials auth.ClientCredentials

	seeds     []string
	seedIndex atomic.Uint32

	mutex sync.Mutex
	nodes map[string]*redis.Client
}

// NewClient returns a client that reaches the controller through the first
// seed that accepts a connection. It connects on first use.
func NewClient(seed string, moreSeeds ...string) *Client {
	return &Client{seeds: append([]string{seed}, moreSeeds...), nodes: map[string]*redis.Client{}}
}

// Close closes every connection.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		_ = node.Close()
	}
	clear(c.nodes)
}

// ConnectNode returns the shared connection pool of one node. The pool never
// resends a command, and it honors context deadlines.
func (c *Client) ConnectNode(clientAddress string) *redis.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, ok := c.nodes[clientAddress]
	if !ok {
		node = redis.NewClient(&redis.Options{
			Addr:                  clientAddress,
			Username:              c.Credentials.User,
			Password:              c.Credentials.Password,
			TLSConfig:             c.Credentials.TLS,
			Protocol:              2,
			DisableIdentity:       true,
			MaxRetries:            -1,
			DialerRetries:         1,
			DialTimeout:           dialTimeout,
			ReadTimeout:           -1,
			ContextTimeoutEnabled: true,
			// A pool stops dialing for a second after PoolSize failed dials.
			PoolSize: 1024,
		})
		c.nodes[clientAddress] = node
	}
	return node
}

// ListSeeds returns the addresses given to NewClient.
func (c *Client) ListSeeds() []string { return c.seeds }

// CallController runs method on the controller's leader.
func CallController[Request, Response any](
	ctx context.Context, c *Client, method transport.Method[Request, Response], request Request,
) (Response, error) {
	return method.CallWith(request, func(body []byte) ([]byte, error) {
		return c.sendToSeed(ctx, method.Name(), body)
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

// sendToSeed tries the next seed only after a failed dial, when the request has
// certainly not been executed. Any network error moves later calls to the next seed.
func (c *Client) sendToSeed(ctx context.Context, method string, body []byte) (reply []byte, err error) {
	firstIndex := int(c.seedIndex.Load())
	for offset := range c.seeds {
		index := (firstIndex + offset) % len(c.seeds)
		reply, err = c.send(ctx, c.seeds[index], "CONTROLLER", method, body)
		if err == nil || IsRefusal(err) {
			break
		}
		c.seedIndex.Store(uint32((index + 1) % len(c.seeds)))
		if networkError, ok := errors.AsType[*net.OpError](err); !ok || networkError.Op != "dial" {
			break
		}
	}
	return reply, err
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
	reply, err := c.ConnectNode(address).Do(ctx, append(arguments, body)...).Text()
	if errorReply, ok := errors.AsType[redis.Error](err); ok {
		return nil, &refusalError{strings.TrimPrefix(errorReply.Error(), "ERR ")}
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	return []byte(reply), nil
}

type refusalError struct{ message string }

func (e *refusalError) Error() string { return e.message }

// IsRefusal reports whether err is a node's error reply, as opposed to a network failure.
func IsRefusal(err error) bool {
	_, ok := errors.AsType[*refusalError](err)
	return ok
}

// GetStatus returns the cluster as the controller's leader sees it.
func (c *Client) GetStatus(ctx context.Context) (api.ClusterStatus, error) {
	return CallController(ctx, c, api.GetClusterStatus, api.Empty{})
}
