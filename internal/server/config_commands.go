package server

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

func init() {
	command.RegisterGroup("server", newContainer("config",
		newCommand("get", -3, 0, handleConfigGet, "Reports the parameters that clients and tools ask for."),
		newCommand("set", -4, command.Admin|stateful, handleConfigSet, "Not supported: settings are flags of slotkv node."),
	))
}

// listParameters describes the node in Valkey's terms. The Raft log is what
// appendonly with appendfsync always promises.
func (s *Server) listParameters() []field {
	return []field{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"databases", 1}, {"maxclients", s.config.MaxClients}, {"maxmemory", s.config.MemoryBudgetBytes},
		{"maxmemory-clients", s.config.ClientMemoryBytes}, {"maxmemory-policy", "noeviction"}, {"notify-keyspace-events", ""},
		{"proto-max-bulk-len", command.MaxArgumentBytes}, {"replica-read-only", "yes"}, {"save", ""}, {"slave-read-only", "yes"},
		{"slowlog-log-slower-than", s.config.SlowThreshold.Microseconds()}, {"slowlog-max-len", slowLogCapacity}, {"timeout", 0},
	}
}

func handleConfigGet(c *client, args [][]byte) error {
	var matches []field
	for _, parameter := range c.server.listParameters() {
		isMatch := func(pattern []byte) bool { return command.MatchGlob(bytes.ToLower(pattern), []byte(parameter.name)) }
		if slices.ContainsFunc(args[2:], isMatch) {
			matches = append(matches, field{parameter.name, fmt.Sprint(parameter.value)})
		}
	}
	return c.reply(matches)
}

func handleConfigSet(c *client, _ [][]byte) error {
	return command.Error("ERR CONFIG SET is not supported; settings are flags of 'slotkv node'")
}
