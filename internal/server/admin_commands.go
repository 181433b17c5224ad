package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	// controllerCallTimeout ends a call while the controller has no leader.
	controllerCallTimeout = 25 * time.Second
	// statusCallTimeout applies where the node can answer without the controller.
	statusCallTimeout = time.Second
	// nodeCallTimeout allows for methods that read a whole shard.
	nodeCallTimeout = time.Hour
	// maxReportRequestBytes bounds the memory in which a controller decodes a request of reportMethods.
	maxReportRequestBytes = 256 << 10
)

// reportMethods change nothing and reveal no keys, so every user may call them.
var reportMethods = []string{api.GetClusterStatus.Name(), api.GetDirectStatus.Name(), api.ListMigrations.Name(), api.CheckStop.Name()}

// methodErrorCodes are the codes of the RESP errors that a method passes on from the shard.
var methodErrorCodes = []string{"ERR", "OOM", "UNAVAILABLE", "UNKNOWNOUTCOME", "NOSCRIPT", "WRONGTYPE", "CROSSSLOT"}

func init() {
	command.RegisterGroup("server", newContainer("slotkv",
		newCommand("controller", 4, stateful, handleControllerCall,
			"Runs a method on the controller's leader, for the slotkv command line. All but the status reports require the operator role."),
		newCommand("node", -4, command.Admin|stateful, handleNodeCall, "Runs a method on this node, for the slotkv command line."),
	))
}

type adminCall func(ctx context.Context, method string, request []byte) ([]byte, error)

func handleControllerCall(c *client, args [][]byte) error {
	if c.role < auth.RoleOperator && !slices.Contains(reportMethods, string(args[2])) {
		return c.newPermissionError("slotkv|controller")
	} else if len(args[3]) > maxReportRequestBytes && slices.Contains(reportMethods, string(args[2])) {
		return command.Errorf("ERR the request has %d bytes, expected at most %d", len(args[3]), maxReportRequestBytes)
	}
	return relayCall(c, c.server.callController, controllerCallTimeout, args)
}

// callController is Admin.CallController within the limits of relayed calls.
func (s *Server) callController(ctx context.Context, method string, request []byte) ([]byte, error) {
	calls := s.relays.controllerCalls
	if slices.Contains(reportMethods, method) {
		calls = s.relays.reports
	}
	if !calls.acquire(ctx) {
		return nil, errRelayLimit
	}
	response, err := s.config.Admin.CallController(ctx, method, request)
	if ctx.Err() == nil {
		calls.release()
	} else {
		time.AfterFunc(abandonedDialDuration, calls.release)
	}
	return response, err
}

func handleNodeCall(c *client, args [][]byte) error {
	return relayCall(c, c.server.config.Admin.CallNode, nodeCallTimeout, args)
}

func relayCall(c *client, call adminCall, timeout time.Duration, args [][]byte) error {
	// An HTTP request can outlive its call, and the argument does not. A request above the limit of one
	// argument arrives in several.
	response, err := callAdmin(c, call, timeout, string(args[2]), slices.Concat(args[3:]...))
	if err != nil {
		return convertMethodError(err)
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
	c.recordMethodAction(method, request, err)
	return response, err
}

func callMethod[Request, Response any](
	c *client, call adminCall, timeout time.Duration, method transport.Method[Request, Response], request Request,
) (Response, error) {
	response, err := method.CallWith(request, func(encoded []byte) ([]byte, error) {
		return callAdmin(c, call, timeout, method.Name(), encoded)
	})
	if err != nil {
		return response, convertMethodError(err)
	}
	return response, nil
}

// convertMethodError returns err as a RESP error with exactly one code.
func convertMethodError(err error) error {
	if code, _, _ := strings.Cut(err.Error(), " "); slices.Contains(methodErrorCodes, code) {
		return err
	}
	return command.Errorf("ERR %s", err)
}
