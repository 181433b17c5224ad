package clustertest

import (
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// go-redis logs every failed dial to stderr, and also returns it as an error.
func init() { logging.Disable() }

// ConnectNode returns the test's shared go-redis client of one node. It never resends a command.
func (c *Cluster) ConnectNode(clientAddress string) *redis.Client {
	if client, ok := c.nodeClients.Load(clientAddress); ok {
		return client.(*redis.Client)
	}
	client := redis.NewClient(&redis.Options{
		Addr: clientAddress, Username: c.Credentials.User, Password: c.Credentials.Password, TLSConfig: c.Credentials.TLS,
		Protocol: 2, DisableIdentity: true, MaxRetries: -1, DialerRetries: 1, ReadTimeout: -1, ContextTimeoutEnabled: true,
		// A pool stops dialing for a second after PoolSize failed dials.
		PoolSize: 1024,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	c.nodeClients.Store(clientAddress, client)
	return client
}
