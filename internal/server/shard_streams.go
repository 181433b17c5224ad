package server

import (
	"bytes"
	"context"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// routerClientName marks a shard stream in CLIENT LIST and SLOWLOG.
const routerClientName = "slotkv-router"

func init() {
	command.RegisterGroup("connection", newCommand(strings.ToLower(wire.UpgradeCommand), -2, stateful, handleShardStream,
		"Only in slotkv. A router uses it to switch its connection to a binary protocol."))
}

func newShardService(s *Server) *shardservice.Service {
	return shardservice.New(shardservice.Config{
		Lifetime: s.lifetime, Endpoint: s.config.Endpoint,
		Host: streamHost{s}, View: s.config.View, Shard: s.config.Shard, Scheduler: s.scheduler, LargeRequests: s.memory,
		ClientMemory: &s.bufferBudget, WatchMemory: &s.watchBudget, ClaimTimeout: scheduler.MaxLeaseFactor * s.config.MemoryLease,
		CommandLimits: clientconn.AuthenticatedLimits, Logger: s.config.Logger, ReportRouters: s.reportRouters,
	})
}

func (s *Server) reportRouters(reports []api.RouterReport) {
	if s.config.Admin == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.lifetime, s.config.ForwardingTimeout)
	defer cancel()
	_, err := api.ReportRouters.CallWith(reports, func(request []byte) ([]byte, error) {
		return s.config.Admin.CallController(ctx, api.ReportRouters.Name(), request)
	})
	if err != nil {
		s.config.Logger.Debug("cannot report the routers to the controllers", "error", err)
	}
}

func handleShardStream(c *client, args [][]byte) error {
	args, isRelayed := wire.CutRelayOption(args)
	id, err := wire.ParseUpgrade(args)
	if err != nil {
		return command.Errorf("ERR %v", err)
	}
	c.resetSession()
	c.profile.Name.Store(routerClientName)
	c.routerID, c.relaysStream = &id, isRelayed
	return replyOK(c, nil)
}

// serveShardStream follows the reply to wire.UpgradeCommand, and ends with the connection.
func (c *connection) serveShardStream() {
	input := bytes.Clone(c.input.GetUnparsed())
	c.input.Release()
	if c.client.relaysStream {
		err := c.relayShardStream(input)
		c.server.config.Logger.Debug("a relayed shard stream has ended", "router", c.socket.RemoteAddr(), "error", err)
	} else {
		opener := shardservice.Opener{Role: c.client.role, Session: c.client.session}
		c.client.endSession()
		c.server.shardService.ServeStream(&c.socket, *c.client.routerID, opener, input, c.server.countStreamBytes)
	}
	c.close()
}

func (s *Server) countStreamBytes(inputBytes, outputBytes int) {
	s.counters.InputBytes.Add(int64(inputBytes))
	s.counters.OutputBytes.Add(int64(outputBytes))
}

// streamHost implements shardservice.Host.
type streamHost struct{ server *Server }

func (h streamHost) OpenSession(user string, passwordHash auth.PasswordHash) (auth.Role, context.Context, error) {
	switch {
	case user != "":
		return h.server.openSession(user, passwordHash)
	case h.server.config.Users == nil:
		return h.server.openSession(auth.DefaultUserName, passwordHash)
	default:
		return auth.RoleNone, nil, session.ErrNoAuth
	}
}

func (h streamHost) CheckRole(user string, role auth.Role, cmd *command.Command) error {
	if role >= h.server.commands[cmd.ID].requiredRole {
		return nil
	}
	h.server.commandStats.GetCounters(cmd).RejectedCount.Add(1)
	return session.NewRoleError(user, cmd.FullName)
}

func (h streamHost) GetLibrary(user string) string { return h.server.config.Users.GetLibrary(user) }

func (h streamHost) GetClientTimeout(user string) (timeout wire.ClientTimeout) {
	timeout.Duration, timeout.CoversPipeline = h.server.config.Users.GetTimeout(user)
	return timeout
}

func (h streamHost) BeginPeerRequest() (isAdmitted bool) { return h.server.admitPeerRequest() }

func (h streamHost) EndPeerRequest() { h.server.running.Done() }
