package server

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/session"
)

const (
	// controllerCallTimeout ends a call while the controller has no leader.
	controllerCallTimeout = 25 * time.Second
	// statusCallTimeout applies where the node can answer without the controller.
	statusCallTimeout = time.Second
	// nodeCallTimeout allows for methods that read a whole shard.
	nodeCallTimeout = time.Hour
	// maxReportRequestBytes bounds the memory in which a controller decodes the request of a report.
	maxReportRequestBytes = 256 << 10
)

// actionCommands change the cluster without a method of package api.
var actionCommands = append([]string{"client|kill", "slowlog|reset"}, session.OperatorCommands...)

func init() {
	command.RegisterGroup("server", newContainer("slotkv",
		newCommand("controller", 4, stateful, handleControllerCall,
			"Runs a method on the controller's leader, for the slotkv command line. All but the status reports require the operator role."),
		newCommand("node", -4, command.Admin|stateful, handleNodeCall, "Runs a method on this node, for the slotkv command line."),
	))
}

type adminCall func(ctx context.Context, method string, request []byte) ([]byte, error)

func handleControllerCall(c *client, args [][]byte) error {
	if c.role < auth.RoleOperator && !admin.IsReport(string(args[2])) {
		return c.newPermissionError("slotkv|controller")
	} else if len(args[3]) > maxReportRequestBytes && admin.IsReport(string(args[2])) {
		return command.Errorf("ERR the request has %d bytes, expected at most %d", len(args[3]), maxReportRequestBytes)
	}
	return relayCall(c, c.server.controllerRelay.CallController, controllerCallTimeout, args)
}

func handleNodeCall(c *client, args [][]byte) error {
	return relayCall(c, c.server.config.Admin.CallNode, nodeCallTimeout, args)
}

func relayCall(c *client, call adminCall, timeout time.Duration, args [][]byte) error {
	// An HTTP request can outlive its call, and the argument does not. A request above the limit of one
	// argument arrives in several.
	response, err := callAdmin(c, call, timeout, string(args[2]), slices.Concat(args[3:]...))
	if err != nil {
		return admin.ConvertMethodError(err)
	}
	c.batch.output.WriteBulk(response)
	return nil
}

// callAdmin first sends the earlier replies, which must not wait for a slow method.
func callAdmin(c *client, call adminCall, timeout time.Duration, method string, request []byte) ([]byte, error) {
	c.replies.flush()
	defer c.batch.markArrival()
	ctx, cancel := context.WithTimeout(c.server.lifetime, timeout)
	defer cancel()
	response, err := call(ctx, method, request)
	if action, isAction := admin.DescribeCall(method, request, err); isAction {
		c.recordAction(action)
	}
	return response, err
}

func callMethod[Request, Response any](
	c *client, call adminCall, timeout time.Duration, method transport.Method[Request, Response], request Request,
) (Response, error) {
	response, err := method.CallWith(request, func(encoded []byte) ([]byte, error) {
		return callAdmin(c, call, timeout, method.Name(), encoded)
	})
	if err != nil {
		return response, admin.ConvertMethodError(err)
	}
	return response, nil
}

// addActionRecording makes one of actionCommands report itself before it runs, so without its outcome.
// Those without a handler are shard-wide, and so never part of a transaction.
func addActionRecording(row *command.Command, handle handler) handler {
	if !slices.Contains(actionCommands, row.FullName) {
		return handle
	}
	return func(c *client, args [][]byte) error {
		c.recordAction(admin.DescribeCommand(args))
		if handle != nil {
			return handle(c, args)
		}
		c.executeCommand(row, args)
		return nil
	}
}

func (c *client) recordAction(action api.OperatorAction) {
	c.server.recordAction(c.profile.User.Load(), c.socket.RemoteAddr(), action)
}

// RecordAction implements shardservice.Host. A router sends a flush once for each range of slots, which make one event.
func (h streamHost) RecordAction(user string, router net.Addr, cmd *command.Command, args [][]byte) {
	if slices.Contains(actionCommands, cmd.FullName) {
		action := admin.DescribeCommand(args)
		action.Operation = action.Request
		h.server.recordAction(user, router, action)
	}
}

func (s *Server) recordAction(user string, address net.Addr, action api.OperatorAction) {
	action.User, action.ClientAddress = user, address.String()
	if record := s.config.OnOperatorAction; record != nil {
		record(action)
	}
}
