package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"
)

// laterSeedTimeout bounds the wait of ResolveRouters for further seeds once a node has answered.
const laterSeedTimeout = 100 * time.Millisecond

// ResolveRouters replaces the seeds that are routers by the nodes that they name, because a router presents itself as
// the whole cluster. If every seed that answers is a router, the others count as routers too. No other call may be in progress.
func (c *Client) ResolveRouters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, seedProbeTimeout)
	defer cancel()
	fieldsBySeed := make([]map[string]string, len(c.seeds))
	var probes sync.WaitGroup
	for index, seed := range c.seeds {
		probes.Go(func() {
			fields, err := c.ReadInfo(ctx, seed, "router") // The first real call reports a failure.
			if err == nil && fields["node_seeds"] == "" {
				time.AfterFunc(laterSeedTimeout, cancel)
			}
			fieldsBySeed[index] = fields
		})
	}
	probes.Wait()
	// A node that requires TLS closes the connection after its error reply, which the first real call must get too.
	c.Close()
	var routers, nodes, namedNodes, silentSeeds []string
	for index, fields := range fieldsBySeed {
		switch seed := c.seeds[index]; {
		case fields == nil:
			silentSeeds = append(silentSeeds, seed)
		case fields["node_seeds"] == "":
			nodes = append(nodes, seed)
		default:
			routers, namedNodes = append(routers, seed), append(namedNodes, strings.Split(fields["node_seeds"], ",")...)
		}
	}
	if len(routers) == 0 {
		// A seed that has not answered yet may be a router.
		c.seeds = append(nodes, silentSeeds...)
		return
	}
	if len(nodes) == 0 {
		routers = append(routers, silentSeeds...)
	}
	c.routers, c.seeds = routers, nodes
	for _, address := range namedNodes {
		if !slices.Contains(c.seeds, address) {
			c.seeds = append(c.seeds, address)
		}
	}
}

// ListRouters returns the seeds that ResolveRouters has replaced.
func (c *Client) ListRouters() []string { return c.routers }
