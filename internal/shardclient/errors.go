package shardclient

import (
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// ErrUnsupportedNode is the reason for which a node without shard streams is unreachable.
var ErrUnsupportedNode = fmt.Errorf("the node %w", clusterversion.ErrOldPeer)

// ErrShardRemoved ends a request of wire.ModeShard whose shard has left the cluster.
var ErrShardRemoved = newRefusal(outcome.NoOwner, "the shard has been removed")

// ErrCancelled ends a request that was cancelled before it had any effect.
var ErrCancelled = newRefusal(outcome.Disconnected, "the request was cancelled")

var (
	errClosed     = newRefusal(outcome.Disconnected, "the router is stopping")
	errBarrier    = newRefusal(outcome.EarlierRefusal, "an earlier write of the connection to the slot may still take effect")
	errAbandoned  = outcome.NewUnknown(outcome.NoAnswer)
	errRecordLost = outcome.NewUnknown(outcome.Fenced).WithDetailf(
		"the shard no longer has the record of the request; the command may or may not have been executed")

	errRoleChanged       = outcome.NewFailure("WRONGPASS the role of the user has changed; authenticate again")
	errResultInterrupted = errors.New("the node has stopped sending the result")
)

func newRefusal(cause outcome.Cause, format string, arguments ...any) outcome.Error {
	return outcome.NewRefusal(cause).WithDetailf("%s; the command was not executed", fmt.Sprintf(format, arguments...))
}

// checkLimits refuses a request that does not fit the frames.
func (r *Request) checkLimits() outcome.Error {
	watchBytes := 0
	for _, watch := range r.Watches {
		watchBytes += watch.MeasureBytes()
	}
	switch {
	case watchBytes > MaxWatchBytes:
		return outcome.NewFailure(fmt.Sprintf("ERR the watched keys need %d bytes, which exceeds the limit of %d", watchBytes, MaxWatchBytes))
	case r.Principal != nil && len(r.Principal.Username)+len(r.Principal.Password) > wire.MaxCredentialBytes:
		return outcome.NewFailure(fmt.Sprintf("WRONGPASS the username and the password exceed the limit of %d bytes", wire.MaxCredentialBytes))
	case r.Mode == wire.ModeFence, r.Slot >= slot.Count, r.LastSlot >= slot.Count, r.Mode.Listens() && r.Mode != wire.ModePoll && len(r.Watches) != 1,
		r.Mode.IsPipeline() && (r.CommandCount < 1 || r.CommandCount > wire.MaxPipelineCommands):
		return outcome.NewFailure(fmt.Sprintf("ERR invalid request: mode %d, slots %d to %d, %d commands", r.Mode, r.Slot, r.LastSlot, r.CommandCount))
	default:
		return outcome.Error{}
	}
}

// setNotExecuted gives the reason for which a call ends without a reply.
func (s *shardClient) setNotExecuted(call *Call) {
	request, result := &call.Request, &call.Result
	switch {
	case s.isClosed():
		result.Err = errClosed
	case request.Mode == wire.ModeWait && call.isCancelled.Load():
		result.IsBlocked = true
	case call.isCancelled.Load():
		result.Err = ErrCancelled
	case s.client.barriers.hasBarrier(request):
		result.Err = errBarrier
	default:
		sendSignal(s.client.routes.refreshRequested)
		result.Err = s.describeTimeout()
	}
}

func (s *shardClient) describeTimeout() outcome.Error {
	var failed *replica
	hasContact := false
	for _, r := range s.replicas {
		hasContact = hasContact || r.isReachable()
		if r.lastError != nil && (failed == nil || r == s.leader) {
			failed = r
		}
	}
	switch {
	case failed != nil && (!hasContact || failed == s.leader):
		return newRefusal(outcome.Timeout, "cannot connect to %s: %v", failed.Address, failed.lastError)
	case !s.isAnyNode():
		return newRefusal(outcome.Timeout, "shard %d did not serve the request before its deadline", s.id)
	case hasContact:
		return outcome.NewRefusal(outcome.NoOwner)
	default:
		return newRefusal(outcome.Timeout, "no node answered before the deadline")
	}
}
