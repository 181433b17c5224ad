package router

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/redis/outcome"
)

type counters struct {
	commands, rejectedConnections, shedConnections, blockedClients, refusals, unknownOutcomes, endedSubscriptions atomic.Int64
}

func (c *counters) countError(err outcome.Error) {
	switch err.Kind {
	case outcome.NotExecuted:
		c.refusals.Add(1)
	case outcome.Unknown:
		c.unknownOutcomes.Add(1)
	}
}

// metrics are reported by INFO and to Prometheus. A name that ends in _total is a counter.
var metrics = []struct {
	section, infoName, name, help string
	getValue                      func(*Router) int64
}{
	{"Clients", "connected_clients", "connected_clients", "Open client connections.", (*Router).countConnections},
	{"Clients", "blocked_clients", "blocked_clients", "Clients in a blocking command.",
		func(r *Router) int64 { return r.counters.blockedClients.Load() }},
	{"Memory", "mem_clients_normal", "client_memory_bytes", "Memory of requests, transactions, watched keys and replies.",
		func(r *Router) int64 { return r.memory.GetUsedBytes() }},
	{"Memory", "mem_listeners", "listener_memory_bytes", "Memory of tracked keys and subscriptions.",
		func(r *Router) int64 { return r.listenerMemory.GetUsedBytes() }},
	{"Stats", "total_commands_processed", "commands_total", "Commands received.",
		func(r *Router) int64 { return r.counters.commands.Load() }},
	{"Stats", "rejected_connections", "rejected_connections_total", "Connections refused at the limit of clients.",
		func(r *Router) int64 { return r.counters.rejectedConnections.Load() }},
	{"Router", "total_shed_connections", "shed_connections_total", "Connections that were closed so that their clients leave this overloaded router.",
		func(r *Router) int64 { return r.counters.shedConnections.Load() }},
	{"Router", "total_refusals", "refusals_total", "Requests answered as not executed.",
		func(r *Router) int64 { return r.counters.refusals.Load() }},
	{"Router", "total_unknown_outcomes", "unknown_outcomes_total", "Requests answered with UNKNOWNOUTCOME.",
		func(r *Router) int64 { return r.counters.unknownOutcomes.Load() }},
	{"Router", "total_ended_subscriptions", "ended_subscriptions_total", "Subscriptions that the cluster could not continue, whose clients were disconnected.",
		func(r *Router) int64 { return r.counters.endedSubscriptions.Load() }},
	{"Router", "shard_streams", "shard_streams", "Open connections to nodes.",
		func(r *Router) int64 { return r.shards.GetStats().OpenStreamCount }},
	{"Router", "total_failed_dials", "failed_dials_total", "Failed attempts to connect to a node.",
		func(r *Router) int64 { return r.shards.GetStats().FailedDialCount }},
	{"Router", "total_hidden_redirects", "hidden_redirects_total", "Redirects that the router followed.",
		func(r *Router) int64 { return r.shards.GetStats().RedirectCount }},
	{"Router", "total_fences", "fences_total", "Requests to a shard for the outcome of an unanswered write.",
		func(r *Router) int64 { return r.shards.GetStats().FenceCount }},
}

func (r *Router) countConnections() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(len(r.connections))
}
