package shardservice

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// These run the operations on message logs that a node makes for itself or for a peer, outside any stream.

// statusError is the status of an operation that is not confirmed. It may have had its effects.
type statusError shard.Status

func (e statusError) Error() string {
	return fmt.Sprintf("the shard has refused the operation with status %d", uint8(e))
}

// nodeOrigin is the Origin of an operation without a request.
type nodeOrigin struct{}

func (nodeOrigin) GetInputBytes() int            { return 0 }
func (nodeOrigin) CheckStart() error             { return nil }
func (nodeOrigin) CheckReply(*resp.Writer) error { return nil }
func (nodeOrigin) AwaitLease() bool              { return false }
func (nodeOrigin) Kill()                         {}
func (nodeOrigin) GetRemoteAddress() net.Addr    { return new(net.TCPAddr) }

// commitOnMessageLog runs run under the lock of the log of slot id, possibly more than once, and waits for its commit.
func (s *Service) commitOnMessageLog(id slot.ID, flags command.Flags, run func(*command.Context, keyspace.MessageLog) error) error {
	local := s.config.Shard()
	if local == nil || !s.config.Host.BeginPeerRequest() {
		return statusError(shard.NotLeader)
	}
	defer s.config.Host.EndPeerRequest()
	batch := s.config.Host.AcquireBatch(BatchConfig{Origin: nodeOrigin{}, Shard: local, Protocol: resp.Protocol2, Arrival: time.Now()})
	defer batch.Release()
	result := batch.Execute(&Operation{
		Slot: id, HasSlot: true, Key: keyspace.MessageLogKey, Flags: flags | command.PubSub, IsInternal: true,
		Run: func(context *command.Context) error {
			return run(context, context.OpenMessageLog())
		},
	})
	batch.EndTurn()
	isConfirmed := result.CommitFuture.Wait() == shard.Confirmed
	batch.Resolve()
	switch {
	case result.Status != shard.Executed:
		return statusError(result.Status)
	case !isConfirmed:
		return statusError(shard.NotLeader)
	default:
		return result.Err
	}
}

// convertToPeerError turns an error of an operation on slot id into that of a method.
func (s *Service) convertToPeerError(id slot.ID, err error) error {
	if errors.Is(err, statusError(shard.NotLeader)) || errors.Is(err, statusError(shard.NotOwner)) {
		return transport.NewNotLeaderError(s.config.View.LocatePeer(id))
	}
	return err
}

// callSlotLeader runs an idempotent method on the leader of slot id. serve is this node's handler of the method.
func callSlotLeader[Request, Response any](
	ctx context.Context, s *Service, id slot.ID, method transport.Method[Request, Response], request Request,
	serve func(context.Context, Request) (Response, error),
) (none Response, _ error) {
	view, endpoint := s.config.View, s.config.Endpoint
	if local := s.config.Shard(); endpoint == nil || local != nil && local.IsLeader() && local.OwnsSlot(id) {
		return serve(ctx, request)
	}
	owner, hasOwner := view.GetOwner(id)
	record, hasRecord := view.GetShard(owner.Shard)
	if !hasOwner || !hasRecord {
		return none, outcome.NewRefusal(outcome.NoLeader)
	}
	group := endpoint.NewGroup(append([]string{view.LocatePeer(id)}, record.Replicas...))
	return transport.FindLeader(ctx, group, func(ctx context.Context, route transport.Route) (Response, error) {
		return method.CallRoute(ctx, endpoint, route, request)
	})
}

// runConcurrently calls run for each index below count, and waits for all.
func runConcurrently(count int, run func(index int)) {
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { run(index) })
	}
	running.Wait()
}
