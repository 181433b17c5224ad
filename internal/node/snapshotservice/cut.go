package snapshotservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// cutStepTimeout bounds the search for the leaders, and the commit of the markers. No shard is held during either.
const cutStepTimeout = 4 * time.Second

const maxRoundTripSamples = 3

// cutStep is a request to one leader. Timestamp and PinningReplicas belong to finishCut, and HoldTimeout to holdForCut.
type cutStep struct {
	Shard           api.ShardID   `json:"shard"`
	CutID           uint64        `json:"cut_id"`
	Timestamp       hlc.Timestamp `json:"timestamp"`
	PinningReplicas []string      `json:"pinning_replicas"`
	HoldTimeout     time.Duration `json:"hold_timeout,omitzero"`
}

const (
	holdForCut = transport.Method[cutStep, hlc.Timestamp]("snapshot.hold_for_cut")
	finishCut  = transport.Method[cutStep, uint64]("snapshot.finish_cut")
	cancelCut  = transport.Method[cutStep, api.Empty]("snapshot.cancel_cut")
)

// cutParticipant collects the answers of one shard.
type cutParticipant struct {
	api.CutShard
	route       transport.Route
	version     clusterversion.Version
	roundTrip   time.Duration
	heldAt      hlc.Timestamp
	markerIndex uint64
}

// runCutStep calls step for all participants at once.
func runCutStep(ctx context.Context, participants []*cutParticipant, timeout time.Duration, step func(context.Context, *cutParticipant) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return errors.Join(concurrent.Map(participants, len(participants)+1, func(p *cutParticipant) error {
		if err := step(ctx, p); err != nil {
			return fmt.Errorf("shard %d: %w", p.Shard, err)
		}
		return nil
	})...)
}

// servePinCut has every leader hold its log, and then append a marker. The cut is causal because all holds overlap.
func (s *Service) servePinCut(ctx context.Context, shards []api.CutShard) (cut api.Cut, _ error) {
	participants := make([]*cutParticipant, len(shards))
	for i := range shards {
		participants[i] = &cutParticipant{CutShard: shards[i]}
	}
	err := runCutStep(ctx, participants, cutStepTimeout, s.findCutLeader)
	if err != nil {
		return cut, err
	}
	// The holds end sooner if the caller's failure does not stop the steps.
	ctx, cutID := context.WithoutCancel(ctx), rand.Uint64()
	holdTimeout := shard.MaxCutHold
	for _, p := range participants {
		holdTimeout = max(holdTimeout, shard.LimitCutHold(2*p.roundTrip)) // Every hold lasts for the longest round trip.
	}
	err = runCutStep(ctx, participants, holdTimeout, func(ctx context.Context, p *cutParticipant) (err error) {
		p.heldAt, err = holdForCut.CallRoute(ctx, s.endpoint, p.route, cutStep{Shard: p.Shard, CutID: cutID, HoldTimeout: holdTimeout})
		return err
	})
	if err != nil {
		_ = runCutStep(ctx, participants, holdTimeout, func(ctx context.Context, p *cutParticipant) error {
			_, err := cancelCut.CallRoute(ctx, s.endpoint, p.route, cutStep{Shard: p.Shard, CutID: cutID})
			return err // The leader's timer ends the hold otherwise.
		})
		return cut, fmt.Errorf("hold the shards: %w", err)
	}
	cut.Timestamp = s.chooseCutTimestamp(participants)
	err = runCutStep(ctx, participants, cutStepTimeout, func(ctx context.Context, p *cutParticipant) (err error) {
		p.markerIndex, err = finishCut.CallRoute(ctx, s.endpoint, p.route, cutStep{Shard: p.Shard, CutID: cutID, Timestamp: cut.Timestamp, PinningReplicas: p.PinningReplicas})
		return err
	})
	if err != nil {
		_ = runCutStep(ctx, participants, time.Second, s.closeCutSnapshots) // Their idle timeout releases them otherwise.
		return api.Cut{}, fmt.Errorf("commit the markers: %w", err)
	}
	for _, p := range participants {
		cut.Snapshots = append(cut.Snapshots, api.SnapshotID{Shard: p.Shard, Index: p.markerIndex})
	}
	return cut, nil
}

// chooseCutTimestamp returns the highest timestamp of the holds, except for those that wrong clocks have moved into the future.
func (s *Service) chooseCutTimestamp(participants []*cutParticipant) (timestamp hlc.Timestamp) {
	reading := s.shard.GetClock().ReadPhysicalState()
	for _, p := range participants {
		if !reading.IsConfirmed || reading.IsExact(p.heldAt) {
			timestamp = max(timestamp, p.heldAt)
		}
	}
	return cmp.Or(timestamp, reading.Time)
}

// findCutLeader also opens the connection that the hold will use.
func (s *Service) findCutLeader(ctx context.Context, p *cutParticipant) (err error) {
	p.route, err = transport.FindLeader(ctx, s.endpoint.NewGroup(p.Peers), func(ctx context.Context, route transport.Route) (transport.Route, error) {
		_, err := api.GetSlotRoles.CallRoute(ctx, s.endpoint, route, p.Shard)
		return route, err
	})
	if err != nil {
		return err
	}
	// A slow call is repeated, so that one stall of a leader does not extend the holds.
	p.roundTrip = cutStepTimeout
	for count := 0; count < maxRoundTripSamples && 2*p.roundTrip > shard.MaxCutHold; count++ {
		sentAt := time.Now()
		health, err := api.GetMemberHealth.CallRoute(ctx, s.endpoint, p.route, api.HealthRequest{})
		if err != nil {
			return err
		}
		p.version, p.roundTrip = health.ClusterVersion, min(p.roundTrip, time.Since(sentAt))
	}
	if p.version == 0 {
		return fmt.Errorf("%s has not joined its group", p.route.Address)
	}
	return nil
}

func (s *Service) closeCutSnapshots(ctx context.Context, p *cutParticipant) (err error) {
	if p.markerIndex == 0 {
		return nil
	}
	id := api.SnapshotID{Shard: p.Shard, Index: p.markerIndex}
	return errors.Join(concurrent.Map(p.PinningReplicas, len(p.PinningReplicas)+1, func(address string) error {
		_, err := api.CloseSnapshot.Call(ctx, s.endpoint, address, id)
		return err
	})...)
}

func (s *Service) serveHoldForCut(_ context.Context, step cutStep) (hlc.Timestamp, error) {
	leader, err := s.getLeader(step.Shard)
	if err != nil {
		return 0, err
	}
	return leader.HoldForCut(step.CutID, step.HoldTimeout)
}

func (s *Service) serveFinishCut(ctx context.Context, step cutStep) (markerIndex uint64, _ error) {
	leader, err := s.getLeader(step.Shard)
	if err != nil {
		return 0, err
	}
	return leader.FinishCut(ctx, step.CutID, step.Timestamp, []byte(strings.Join(step.PinningReplicas, markerSeparator)))
}

func (s *Service) serveCancelCut(_ context.Context, step cutStep) (api.Empty, error) {
	leader, err := s.getLeader(step.Shard)
	if err == nil {
		leader.CancelCut(step.CutID)
	}
	return api.Empty{}, err
}
