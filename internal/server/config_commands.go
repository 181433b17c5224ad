package server

import (
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

func init() {
	command.RegisterGroup("server", newContainer("config",
		newCommand("get", -3, 0, handleConfigGet, "Reports the parameters that clients and tools ask for."),
		newCommand("set", -4, command.Admin|stateful, handleConfigSet, "Sets only slowlog-log-slower-than, until the node restarts. Other settings are flags of slotkv node."),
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
		{"slowlog-log-slower-than", time.Duration(s.slowLog.Threshold.Load()).Microseconds()},
		{"slowlog-max-len", statistics.SlowLogCapacity}, {"timeout", 0},
	}
}

func handleConfigGet(c *client, args [][]byte) error {
	matches, err := session.MatchParameters(c.server.listParameters(), args[2:])
	if err != nil {
		return err
	}
	return c.reply(matches)
}

func handleConfigSet(c *client, args [][]byte) error {
	if len(args) != 4 || !command.IsKeyword(args[2], "slowlog-log-slower-than") {
		return command.Error("ERR CONFIG SET supports only slowlog-log-slower-than; other settings are flags of 'slotkv node'")
	}
	micros, err := command.ParseInt(args[3])
	if maxMicros := int64(math.MaxInt64 / time.Microsecond); err != nil || micros < -1 || micros > maxMicros {
		return command.Errorf("ERR slowlog-log-slower-than is '%.32s', expected microseconds from -1 to %d", args[3], maxMicros)
	}
	c.server.slowLog.Threshold.Store(micros * int64(time.Microsecond))
	return replyOK(c, nil)
}
