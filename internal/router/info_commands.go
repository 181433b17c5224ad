package router

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/session"
)

func init() {
	registerCommands(map[string]commandEntry{
		"info":              {handler: handleInfo, isNeverQueued: true},
		"time":              {handler: handleTime},
		"config|get":        {handler: handleConfigGet},
		"role":              newQuery(func(*connection) any { return []any{"master", 0, []any{}} }),
		"cluster|slots":     newMapQuery((*topology.View).GetEncodedSlots),
		"cluster|shards":    newMapQuery((*topology.View).GetEncodedShards),
		"cluster|nodes":     newQuery(func(c *connection) any { return session.Verbatim(c.getClusterView().GetEncodedNodes()) }),
		"cluster|info":      newQuery(func(c *connection) any { return session.Verbatim(c.getClusterView().GetClusterInfo()) }),
		"cluster|myid":      newQuery(func(c *connection) any { return c.getClusterView().GetSelf().ID }),
		"cluster|myshardid": newQuery(func(*connection) any { return fmt.Sprintf("%040x", 0) }),
	})
}

func newMapQuery(getEncoded func(view *topology.View, protocol int) []byte) commandEntry {
	return commandEntry{handler: func(c *connection, _ *command.Command, _ [][]byte) error {
		c.work.scratch.WriteRaw(getEncoded(c.getClusterView(), c.protocol))
		return c.queueScratchReply()
	}}
}

func (c *connection) getAdvertisedAddress() string {
	return cmp.Or(c.router.config.Advertise, c.socket.LocalAddr().String())
}

// getClusterView returns the map of a cluster whose only node is the router.
func (c *connection) getClusterView() *topology.View {
	address := c.getAdvertisedAddress()
	if view := c.router.clusterView.Load(); view != nil && view.GetSelf().ClientAddress == address {
		return view
	}
	self := api.NodeIdentity{PeerAddress: address, ClientAddress: address}
	view := topology.NewView(self)
	view.Merge(api.MapUpdate{
		Version: 1, IsComplete: true,
		Nodes:  []api.NodeRecord{{NodeIdentity: self, Shard: new(api.ShardID)}},
		Shards: []api.ShardRecord{{Replicas: []string{address}, Leader: address, Term: 1}},
		Slots:  []api.Ownership{{Range: slot.Range{Last: slot.Count - 1}, Epoch: 1}},
	})
	c.router.clusterView.Store(view)
	return view
}

// handleTime asks a node, which has the clock of expiry. A refusal fails the watches, so it must come from their own shard.
func handleTime(c *connection, cmd *command.Command, args [][]byte) error {
	if c.watches != nil && c.watches.HasSlot {
		return c.routeToSlot(c.watches.Slot, false, cmd, args)
	}
	const maxCandidateCount = 16
	id := c.getKeylessSlot(false)
	for range maxCandidateCount {
		if owner, isKnown := c.router.shards.GetOwner(id); isKnown && c.router.shards.HasLeader(owner) {
			break
		}
		id = (id + keylessSlotStride) % slot.Count
	}
	return c.routeToSlot(id, false, cmd, args)
}

func handleInfo(c *connection, _ *command.Command, args [][]byte) error {
	if c.transaction != nil && c.transaction.HasToken {
		// A retry would have another text, and so would not match its token.
		return command.Error("ERR a router does not support 'info' inside a transaction with ONCE")
	}
	r := c.router
	var sections []string
	addSection := func(title string, fields []session.Field) {
		for _, metric := range metrics {
			if metric.section == title {
				fields = append(fields, session.Field{metric.infoName, metric.getValue(r)})
			}
		}
		if session.IsSectionSelected(title, true, args[1:]) {
			sections = append(sections, session.FormatSection(title, fields))
		}
	}
	_, port := topology.SplitAddress(c.getAdvertisedAddress())
	addSection("Server", []session.Field{
		{"redis_version", session.CompatibleVersion}, {"server_name", "slotkv-router"}, {"redis_mode", "cluster"},
		{"server_mode", "cluster"},
		{"process_id", os.Getpid()}, {"run_id", r.getRunID()}, {"tcp_port", port},
		{"uptime_in_seconds", int64(time.Since(r.startTime).Seconds())},
	})
	addSection("Clients", []session.Field{{"maxclients", r.config.MaxClients}})
	addSection("Memory", []session.Field{{"maxmemory_policy", "noeviction"}})
	addSection("Persistence", []session.Field{{"loading", 0}, {"async_loading", 0}, {"aof_enabled", 1}})
	addSection("Stats", nil)
	addSection("Replication", []session.Field{{"role", "master"}, {"connected_slaves", 0}, {"master_repl_offset", 0}})
	addSection("CPU", session.DescribeCPU())
	addSection("Cluster", []session.Field{{"cluster_enabled", 1}})
	addSection("Router", []session.Field{{"node_seeds", strings.Join(r.shards.ListNodeSeeds(), ",")}})
	text := strings.Join(sections, "\r\n")
	if c.transaction != nil {
		return c.queueEcho([]byte(text))
	}
	return c.queueReply(session.Verbatim(text))
}

func handleConfigGet(c *connection, _ *command.Command, args [][]byte) error {
	config := &c.router.config
	matches, err := session.MatchParameters([]session.Field{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"databases", 1}, {"maxclients", config.MaxClients}, {"maxmemory-clients", config.ClientMemoryBytes},
		{"maxmemory-policy", "noeviction"}, {"notify-keyspace-events", ""}, {"proto-max-bulk-len", command.MaxArgumentBytes},
		{"replica-read-only", "yes"}, {"save", ""}, {"slave-read-only", "yes"}, {"timeout", 0},
	}, args[2:])
	if err != nil {
		return err
	}
	return c.queueReply(matches)
}

// getRunID returns the public name of this process, a hash of the secret ID that authorizes its fences.
func (r *Router) getRunID() string { return topology.DeriveNodeID(r.shards.GetRouterID().String()) }
