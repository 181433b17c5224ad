package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	transferTimeout = 5 * time.Second
	// maxTransferCount bounds the shards whose clients are redirected at once.
	maxTransferCount = 16
	// pinDuration is how long spreading leaves the leader that an operator has chosen.
	pinDuration = 5 * time.Minute
)

// leaderPin is an operator's transfer. It ends with the next election after term.
type leaderPin struct {
	term      uint64
	expiresAt time.Time
}

// leadershipMover transfers the leadership of shards.
type leadershipMover struct {
	*term
	// leaderPins maps a shard to its leaderPin.
	leaderPins sync.Map
}

func (m *leadershipMover) isPinned(shard *clusterstate.Shard, now time.Time) bool {
	stored, _ := m.leaderPins.Load(shard.ID)
	pin, _ := stored.(leaderPin)
	return shard.Term <= pin.term && now.Before(pin.expiresAt)
}

func (m *leadershipMover) transferLeadership(ctx context.Context, request api.TransferLeadershipRequest) (api.ShardRecord, error) {
	m.leaderPins.Store(request.Shard, leaderPin{math.MaxUint64, time.Now().Add(transferTimeout)})
	record, err := m.moveLeadership(ctx, request)
	if err != nil {
		m.leaderPins.Delete(request.Shard)
		return record, err
	}
	m.leaderPins.Store(request.Shard, leaderPin{record.Term, time.Now().Add(pinDuration)})
	return record, nil
}

func (m *leadershipMover) moveLeadership(ctx context.Context, request api.TransferLeadershipRequest) (api.ShardRecord, error) {
	request, err := queryState(ctx, m, func(state *clusterstate.State) (api.TransferLeadershipRequest, error) {
		return m.resolveTransfer(state, request)
	})
	if err != nil {
		return api.ShardRecord{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if _, err := callShard(ctx, m, request.Shard, api.YieldLeadership, request); err != nil {
		return api.ShardRecord{}, fmt.Errorf("transfer the leadership of shard %d: %s", request.Shard, err.Error())
	}
	for {
		changed := m.machine.feed.getChanged()
		record, err := m.getShardRecord(request.Shard)
		if err != nil || record.Leader == request.Node || request.Node == "" && record.Term > request.Term {
			return record, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return record, fmt.Errorf("shard %d did not report the requested leader within %s", request.Shard, transferTimeout)
		}
	}
}

// resolveTransfer checks a request, and returns it as the shard's leader takes it.
func (m *leadershipMover) resolveTransfer(state *clusterstate.State, request api.TransferLeadershipRequest) (api.TransferLeadershipRequest, error) {
	shard, err := state.FindShard(request.Shard)
	if err != nil {
		return request, err
	}
	if request.Node == "" {
		request.Term = cmp.Or(request.Term, shard.Term)
		return request, nil
	}
	node, err := state.FindNode(request.Node)
	if err != nil {
		return request, err
	}
	report := m.heartbeats.getLeaderReport(shard, time.Now())
	switch {
	case !slices.Contains(shard.Replicas, node.PeerAddress):
		return request, clusterstate.Refusef("node %s is not a replica of shard %d", request.Node, shard.ID)
	case node.IsDown:
		return request, clusterstate.Refusef("node %s is down", request.Node)
	case report != nil && !slices.Contains(report.Voters, node.PeerAddress):
		return request, clusterstate.Refusef("node %s is still catching up", request.Node)
	}
	request.Node = node.PeerAddress
	return request, nil
}

// replaceSilentLeaders moves the leadership away from nodes that reach their followers but no controller. The status,
// migrations and repairs of a shard need the reports of its leader. A follower relays the request.
func (m *leadershipMover) replaceSilentLeaders(ctx context.Context) error {
	if m.heartbeats.measureTimeBehind(time.Now()) > 0 {
		return nil
	}
	var requests []api.TransferLeadershipRequest
	m.machine.read(func(state *clusterstate.State) {
		now := time.Now()
		for _, shard := range state.Shards {
			if m.heartbeats.measureSilence(shard.Leader, now) <= nodeTimeout {
				continue
			}
			candidates := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool {
				return !m.heartbeats.isFollowing(shard, address, now) || !m.canLead(state.Nodes[address])
			})
			if shard.Leader != "" && len(candidates) > 0 {
				// Only the leader knows which ones have caught up, and it refuses the others.
				requests = append(requests, api.TransferLeadershipRequest{Shard: shard.ID, Node: candidates[rand.N(len(candidates))], Term: shard.Term})
			}
		}
	})
	return errors.Join(concurrent.Map(requests[:min(len(requests), maxTransferCount)], maxTransferCount, func(request api.TransferLeadershipRequest) error {
		m.config.Logger.Info("replacing a leader that sends no heartbeats", "shard", request.Shard, "new_leader", request.Node)
		_, err := m.moveLeadership(ctx, request)
		return err
	})...)
}

func (m *leadershipMover) canLead(node *clusterstate.Node) bool {
	report := m.heartbeats.get(node.PeerAddress).Replica
	return !node.IsDown && report != nil && !report.IsDiskFull && report.DataFault == ""
}
