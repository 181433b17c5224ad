package router

import (
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/session"
)

func init() {
	registerCommands(map[string]commandEntry{
		"client|tracking": {handler: handleClientTracking},
		"client|caching":  {handler: handleClientCaching},
	})
}

// trackingState implements CLIENT TRACKING. A router does not learn of changes, so it invalidates each key
// right after its reply, as a node does with a key that it cannot track.
type trackingState struct {
	mode session.TrackingMode
	// overrideCount counts down the commands that CLIENT CACHING covers: itself and the next.
	overrideCount int
}

func handleClientTracking(c *connection, _ *command.Command, args [][]byte) error {
	mode, err := session.ParseTrackingMode(args[3:])
	switch {
	case err != nil:
		return err
	case command.IsKeyword(args[2], "off"):
		c.tracking = nil
	case !command.IsKeyword(args[2], "on"):
		return command.ErrSyntax
	case c.protocol != resp.Protocol3:
		return command.Error("ERR CLIENT TRACKING requires RESP3; send HELLO 3 first")
	default:
		c.tracking = &trackingState{mode: mode}
	}
	return c.queueStatus("OK")
}

func handleClientCaching(c *connection, _ *command.Command, args [][]byte) error {
	mode := session.TrackAll
	if c.tracking != nil {
		mode = c.tracking.mode
	}
	err := mode.CheckCaching(args)
	if err != nil {
		return err
	}
	c.tracking.overrideCount = 2
	return c.queueStatus("OK")
}

// appendTrackedKeys appends the keys of the current command if the client may cache its reply.
func (c *connection) appendTrackedKeys(keys []string, cmd *command.Command, args [][]byte) []string {
	t := c.tracking
	if t == nil || (t.mode == session.TrackOptIn) != (t.overrideCount > 0) || !cmd.Has(command.ReadOnly) && !isScriptCommand(cmd) {
		return keys
	}
	for _, key := range cmd.AppendKeys(nil, args) {
		keys = append(keys, string(key))
	}
	return keys
}

func (c *connection) encodeInvalidation(keys []string) []byte {
	if len(keys) == 0 || c.protocol != resp.Protocol3 {
		return nil
	}
	session.WriteValue(&c.work.scratch, session.Push{"invalidate", keys})
	return c.work.takeScratch(nil)
}
