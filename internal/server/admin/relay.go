// Package admin holds the parts of the operators' commands that need no connection: the relay of calls to the
// controllers, the description of actions for the event log, and the statistics of slots.
package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// MaxRelayedCount bounds the concurrent calls of one kind. Each needs a descriptor here and one of the peer port
	// that it calls, and several while the controllers are silent.
	MaxRelayedCount = 32
	// abandonedDialDuration is the transport's dial timeout. net/http continues the dials of a call that has timed out.
	abandonedDialDuration = 2 * time.Second
)

// ErrRelayLimit refuses a call beyond MaxRelayedCount.
var ErrRelayLimit = outcome.NewRefusal(outcome.Overloaded).WithDetailf(
	"too many commands are being relayed by this node; the command was not executed")

var reportMethods = []string{
	api.GetClusterStatus.Name(), api.GetDirectStatus.Name(), api.ListMigrations.Name(), api.CheckStop.Name(), api.GetPlacement.Name(),
}

// methodErrorCodes are the codes of the RESP errors that a method passes on from the shard.
var methodErrorCodes = []string{"ERR", "OOM", "UNAVAILABLE", "UNKNOWNOUTCOME", "NOSCRIPT", "WRONGTYPE", "CROSSSLOT"}

// IsReport reports whether method changes nothing and reveals no keys, so that every user may call it.
func IsReport(method string) bool { return slices.Contains(reportMethods, method) }

// Caller runs the methods of package api, with requests and responses in JSON.
type Caller interface {
	// CallController runs a method on the controller's leader.
	CallController(ctx context.Context, method string, request []byte) ([]byte, error)
	// CallNode runs a method on this node.
	CallNode(ctx context.Context, method string, request []byte) ([]byte, error)
}

// ControllerRelay limits reports and other calls separately, so that polled reports exclude no operator.
type ControllerRelay struct {
	caller              Caller
	reports, otherCalls *semaphore.Weighted
}

// NewControllerRelay returns a relay to caller.
func NewControllerRelay(caller Caller) *ControllerRelay {
	return &ControllerRelay{caller, semaphore.NewWeighted(MaxRelayedCount), semaphore.NewWeighted(MaxRelayedCount)}
}

// CallController is Caller.CallController within MaxRelayedCount.
func (r *ControllerRelay) CallController(ctx context.Context, method string, request []byte) ([]byte, error) {
	calls := r.otherCalls
	if IsReport(method) {
		calls = r.reports
	}
	if calls.Acquire(ctx, 1) != nil {
		return nil, ErrRelayLimit
	}
	response, err := r.caller.CallController(ctx, method, request)
	if ctx.Err() == nil {
		calls.Release(1)
	} else {
		time.AfterFunc(abandonedDialDuration, func() { calls.Release(1) })
	}
	return response, err
}

// ConvertMethodError returns err as a RESP error with exactly one code.
func ConvertMethodError(err error) error {
	if code, _, _ := strings.Cut(err.Error(), " "); slices.Contains(methodErrorCodes, code) {
		return err
	}
	return command.Errorf("ERR %s", err)
}
