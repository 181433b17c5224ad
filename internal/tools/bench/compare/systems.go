// Package compare runs the same benchmarks against slotkv, Valkey, Redis and
// Kvrocks: alternately, each on a fresh cluster, and on the same cores.
package compare

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

// system is a product in one configuration.
type system struct {
	name      string
	product   migrator.Product
	guarantee string
	isDurable bool
	// durabilityCommand makes a peer's write wait for one replica.
	durabilityCommand string
}

const (
	currentSystem  = "slotkv"
	baselineSystem = "baseline"

	slotKVGuarantee  = "writes are on disk on a majority; reads are linearizable"
	asyncGuarantee   = "no fsync, asynchronous replication: a failover loses acknowledged writes; reads may be stale"
	waitAOFGuarantee = "appendfsync always and WAITAOF 1 1: writes are on disk on 2 of 3 nodes; reads are not linearizable"
	waitAOFCommand   = "WAITAOF 1 1 5000"
)

var systems = []system{
	{currentSystem, migrator.SlotKV, slotKVGuarantee, true, ""},
	{baselineSystem, migrator.SlotKV, slotKVGuarantee, true, ""},
	{"valkey", migrator.Valkey, asyncGuarantee, false, ""},
	{"redis", migrator.Redis, asyncGuarantee, false, ""},
	{"kvrocks", migrator.Kvrocks, asyncGuarantee, false, ""},
	{"valkey-durable", migrator.Valkey, waitAOFGuarantee, true, waitAOFCommand},
	{"redis-durable", migrator.Redis, waitAOFGuarantee, true, waitAOFCommand},
	// No benchmark includes this one by default, because WAIT loses replies at 256 connections.
	{"kvrocks-durable", migrator.Kvrocks, "synced WAL and WAIT 1: the replica's fsync is not confirmed", true, "WAIT 1 5000"},
}

// ListSystemNames returns the names that Config.Systems accepts.
func ListSystemNames() (names []string) {
	for _, s := range systems {
		names = append(names, s.name)
	}
	return names
}

func (s system) getExecutableName() string {
	if s.product == migrator.Kvrocks {
		return "kvrocks"
	}
	return string(s.product) + "-server"
}

// countThreads returns the fastest setting measured for the benchmark on six cores; see docs/benchmarking.md.
func (s system) countThreads(b benchmark) int {
	switch {
	case s.product == migrator.Kvrocks && s.isDurable:
		return 256
	case s.product == migrator.Kvrocks && b.workload == "get":
		return 8
	case s.product == migrator.Kvrocks:
		return 4
	case b.shardCount > 1:
		// Six processes share the six cores.
		return 1
	case s.product == migrator.Redis && s.isDurable:
		// With I/O threads, Redis answers WAITAOF only every 100 ms.
		return 1
	case s.product == migrator.Valkey && !s.isDurable && b.pipelineDepth > 1:
		return 1
	}
	return 4
}

// listSettings returns a peer's configuration lines, without its addresses.
func (s system) listSettings(b benchmark, isPrimary bool) []string {
	if s.product == migrator.Kvrocks {
		settings := []string{
			fmt.Sprint("workers ", s.countThreads(b)), "lua-strict-key-accessing yes",
			"migrate-batch-rate-limit-mb 10000", "migrate-batch-size-kb 256",
		}
		if s.isDurable {
			settings = append(settings, "rocksdb.write_options.sync yes", "replication-group-sync yes")
		}
		return settings
	}
	settings := []string{
		`save ""`, "repl-diskless-sync-delay 0", "client-output-buffer-limit replica 4gb 4gb 0", "auto-aof-rewrite-min-size 8gb",
	}
	if isPrimary {
		settings = append(settings, fmt.Sprint("io-threads ", s.countThreads(b)))
	}
	if s.isDurable {
		settings = append(settings, "appendonly yes", "appendfsync always")
	}
	return settings
}
