// Package admin is the operator's client of a slotkv cluster. It sends the
// methods of package api over RESP, so it needs only client addresses.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

const (
	dialTimeout = 2 * time.Second
	// defaultCallTimeout applies to a call whose context has no deadline.
	defaultCallTimeout = 30 * time.Second
)

func init() {
	// go-redis logs every failed dial to stderr, and also returns it as an error.
	logging.Disable()
}

// Client is safe for concurrent use.
type Client struct {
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

// callController tries the next seed only after a failed dial, when the
// request has certainly not been executed.
func (c *Client) callController(ctx context.Context, method string, request, response any) (err error) {
	firstIndex := int(c.seedIndex.Load())
	for offset := range c.seeds {
		index := (firstIndex + offset) % len(c.seeds)
		err = c.call(ctx, c.seeds[index], "CONTROLLER", method, request, response)
		var networkError net.Error
		if !errors.As(err, &networkError) {
			return err
		}
		c.seedIndex.Store(uint32((index + 1) % len(c.seeds)))
		var operationError *net.OpError
		if !errors.As(err, &operationError) || operationError.Op != "dial" {
			return err
		}
	}
	return err
}

func (c *Client) call(ctx context.Context, address, target, method string, request, response any) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode request of method %s: %w", method, err)
	}
	reply, err := c.ConnectNode(address).Do(ctx, "SLOTKV", target, method, body).Text()
	if err != nil {
		return fmt.Errorf("node %s: %w", address, err)
	}
	if err := json.Unmarshal([]byte(reply), response); err != nil {
		return fmt.Errorf("node %s: decode response of method %s: %w", address, method, err)
	}
	return nil
}

// Seeds returns the addresses given to NewClient.
func (c *Client) Seeds() []string { return c.seeds }
