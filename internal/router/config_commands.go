package router

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
)

func init() {
	registerCommands(map[string]commandEntry{"config|get": {handler: handleConfigGet, isExclusive: true}, "config|set": {handler: handleConfigSet}})
}

func handleConfigGet(c *connection, _ *command.Command, args [][]byte) error {
	config := &c.router.config
	matches, err := session.MatchParameters([]session.Field{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"databases", 1}, {"maxclients", config.MaxClients}, {"maxmemory-clients", config.ClientMemoryBytes},
		{"maxmemory-policy", "noeviction"}, {session.NotificationParameter, ""}, {"proto-max-bulk-len", command.MaxArgumentBytes},
		{"replica-read-only", "yes"}, {"save", ""}, {"slave-read-only", "yes"},
		{"slowlog-log-slower-than", time.Duration(c.router.slowLog.Threshold.Load()).Microseconds()}, {"timeout", 0},
	}, args[2:])
	if err != nil {
		return err
	}
	index := slices.IndexFunc(matches, func(parameter session.Field) bool { return parameter[0] == session.NotificationParameter })
	if index < 0 {
		return c.queueReply(matches)
	}
	return c.askAnyShard(args, false, func(reply []byte) error {
		value, _, err := resp.ParseValue(reply)
		if err != nil {
			return errUnexpectedReply
		}
		matches[index][1] = string(value.Bytes)
		return c.queueReply(matches)
	})
}

func handleConfigSet(c *connection, cmd *command.Command, args [][]byte) error {
	if session.IsNotificationChange(args) {
		return newAnyShardHandler(true)(c, cmd, args)
	}
	return c.queueOKUnless(session.SetSlowThreshold(&c.router.slowLog.Threshold, args))
}
