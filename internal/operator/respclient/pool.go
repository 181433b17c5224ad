package respclient

import (
	"context"
	"errors"
	"sync"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// Pool keeps idle connections to any nodes, and never resends a command. The zero value is
// ready, and is safe for concurrent use.
type Pool struct {
	// Credentials must be set before the first call.
	Credentials auth.ClientCredentials

	mutex           sync.Mutex
	idleConnections map[string][]*Connection
}

// DialNode returns a new connection to the node at address, which the caller closes.
func (p *Pool) DialNode(ctx context.Context, address string) (*Connection, error) {
	return Dial(ctx, address, p.Credentials)
}

// Do is Connection.Do on the node at address.
func (p *Pool) Do(ctx context.Context, address string, args ...any) (reply resp.Value, err error) {
	err = p.WithConnection(ctx, address, func(c *Connection) error {
		reply, err = c.Do(ctx, args...)
		return err
	})
	return reply, err
}

// WithConnection calls use with a connection to address, and keeps it if use returns nil or a ReplyError.
func (p *Pool) WithConnection(ctx context.Context, address string, use func(*Connection) error) (err error) {
	c := p.takeIdleConnection(address)
	if c == nil {
		if c, err = p.DialNode(ctx, address); err != nil {
			return err
		}
	}
	err = use(c)
	if _, isReply := errors.AsType[ReplyError](err); err != nil && !isReply {
		_ = c.Close()
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleConnections == nil {
		p.idleConnections = map[string][]*Connection{}
	}
	p.idleConnections[address] = append(p.idleConnections[address], c)
	return err
}

// takeIdleConnection discards connections that the node has closed, on which a command's outcome would be unknown.
func (p *Pool) takeIdleConnection(address string) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for idle := p.idleConnections[address]; len(idle) > 0; idle = p.idleConnections[address] {
		c := idle[len(idle)-1]
		if p.idleConnections[address] = idle[:len(idle)-1]; c.isReusable() {
			return c
		}
		_ = c.Close()
	}
	return nil
}

// Close closes the idle connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idleConnections {
		for _, c := range idle {
			_ = c.Close()
		}
	}
	clear(p.idleConnections)
}
