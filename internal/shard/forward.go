package shard

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// forwardTimeout is below the shortest default reply timeout of a stock client.
const forwardTimeout = 1800 * time.Millisecond

const forwardRetryDelay = 5 * time.Millisecond

var errNoLeader = outcome.NewRefusal(outcome.NoLeader)

type forwardRequest struct {
	Arguments [][]byte `json:"arguments"`
	Protocol  int      `json:"protocol"`
	// Slot, if set, is a slot that the shard must own while the command runs.
	Slot *slot.ID `json:"slot,omitempty"`
}

const forwardMethod = transport.Method[forwardRequest, []byte]("shard.forward")

// Forward runs a command without keys on the shard's leader, because no redirect can name it, and
// returns the confirmed, encoded reply. The text of an error is a RESP error. If movedSlot is set,
// the command runs on the shard that owns it.
func (s *Shard) Forward(arguments [][]byte, protocol int, movedSlot *slot.ID) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	for deadline := time.Now().Add(2 * MaxHold); s.AwaitLeader(deadline) && time.Now().Before(deadline); time.Sleep(forwardRetryDelay) {
		leader, _ := s.GetReplica().GetLeader()
		if movedSlot != nil && s.config.LocateOwner != nil {
			leader = s.config.LocateOwner(*movedSlot)
		}
		if leader == "" {
			continue
		}
		reply, err := forwardMethod.Call(ctx, s.config.Endpoint, leader, forwardRequest{arguments, protocol, movedSlot})
		switch {
		case err == nil, transport.HasCode(err, transport.CodeFailed):
			return reply, err
		case !transport.HasCode(err, transport.CodeNotLeader):
			return nil, outcome.NewUnknown(outcome.NoAnswer).WithDetailf("the shard's leader did not answer: %v", err)
		}
	}
	return nil, errNoLeader
}

// lookupCommand admits only the commands that can run without a slot and without a connection.
func (r forwardRequest) lookupCommand() (*command.Command, error) {
	if len(r.Arguments) == 0 {
		return nil, errors.New("ERR the forwarded command is empty")
	}
	definition, err := command.Lookup(r.Arguments)
	if err != nil {
		return nil, err
	}
	if definition.Scope == command.ScopeConnection || definition.Handler == nil {
		return nil, command.Errorf("ERR command '%s' needs a client connection and cannot be forwarded", definition.FullName)
	}
	if _, hasKeys, err := definition.FindSlot(r.Arguments); hasKeys || err != nil {
		return nil, command.Errorf("ERR command '%s' has keys and cannot be forwarded", definition.FullName)
	}
	return definition, nil
}

func (s *Shard) serveForwarded(_ context.Context, request forwardRequest) ([]byte, error) {
	definition, err := request.lookupCommand()
	if err != nil {
		return nil, err
	}
	c := s.newMeteredContext(request.Protocol)
	defer c.Meter.Release()
	// The empty request is held through a cutover.
	if request.Slot != nil && s.Execute(c, &Request{Slot: *request.Slot, Arrival: time.Now(), Run: func(*command.Context) error { return nil }}).Status != Executed {
		return nil, transport.NewNotLeaderError("")
	}
	result := s.ExecuteOnShard(c, &Request{
		Arrival: time.Now(),
		Run:     func(c *command.Context) error { return runMetered(c, definition, request.Arguments) },
	})
	switch commitOutcome := result.CommitFuture.Wait(); {
	case result.Status != Executed, commitOutcome == NotExecuted, request.Slot != nil && !s.OwnsSlot(*request.Slot):
		return nil, transport.NewNotLeaderError("")
	case commitOutcome == Unknown:
		return nil, outcome.NewUnknown(outcome.LeadershipLost).WithDetailf("the shard's leader changed while the command ran")
	}
	// The follower that forwarded a scan may not have applied the handoff of its slot.
	if movedSlot := s.FindMovedScanSlot(definition, request.Arguments); movedSlot != nil && request.Slot == nil {
		return s.Forward(request.Arguments, request.Protocol, movedSlot)
	}
	return c.Reply.Bytes(), result.Err
}
