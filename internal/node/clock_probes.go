package node

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// A probe with a round trip above preciseRoundTrip is repeated up to maxProbeCount times, and above maxRoundTrip it gives no answer.
	preciseRoundTrip = time.Millisecond
	maxRoundTrip     = 500 * time.Millisecond
	maxProbeCount    = 3
)

// clockRequest is empty from release 0.6.0, which ignores its field.
type clockRequest struct {
	// IsConfirmed is false if the sender may adopt the answer without a majority.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
}

type (
	clockMethod       = transport.Method[clockRequest, hlc.Timestamp]
	clockNotification = transport.Method[api.Empty, api.Empty]
)

const (
	readWallClock      = clockMethod("node.read_wall_clock")
	readConfirmedClock = clockMethod("node.read_confirmed_clock")
	// reportClockStep makes the receiver compare its clock.
	reportClockStep = clockNotification("node.report_clock_step")
	// reportClockDispute sets the receiver's isInDispute. Release 0.6.0 refuses it.
	reportClockDispute = clockNotification("node.report_clock_dispute")
)

// clockProbe holds the answers of one peer. The time of a missing one is 0.
type clockProbe struct {
	clockVoter
	wall, confirmed hlc.Answer
}

func (m *clockMonitor) handleProbes() transport.Registrations {
	return transport.Registrations{
		readWallClock.Handle(m.endpoint, func(context.Context, clockRequest) (hlc.Timestamp, error) { return hlc.ReadWallClock(), nil }),
		readConfirmedClock.Handle(m.endpoint, func(_ context.Context, request clockRequest) (hlc.Timestamp, error) {
			if confirmed := m.physical.ReadConfirmedTime(); confirmed != 0 && (request.IsConfirmed || !m.isInDispute.Load()) {
				return confirmed, nil
			}
			return 0, errors.New("the clock of this node is unconfirmed or disputed")
		}),
		reportClockStep.Handle(m.endpoint, func(context.Context, api.Empty) (api.Empty, error) {
			m.physical.RequestComparison()
			return api.Empty{}, nil
		}),
		reportClockDispute.Handle(m.endpoint, func(context.Context, api.Empty) (api.Empty, error) {
			m.isInDispute.Store(true)
			return api.Empty{}, nil
		}),
	}
}

func (m *clockMonitor) excludeSelf(voters []clockVoter) []clockVoter {
	return slices.DeleteFunc(slices.Clone(voters), func(voter clockVoter) bool { return voter.address == m.endpoint.GetAddress() })
}

// notifyVoters ignores failures. A lost reportClockStep delays a comparison by up to clockProbeInterval, and reportClockDispute is repeated.
func (m *clockMonitor) notifyVoters(ctx context.Context, method clockNotification, voters []clockVoter) {
	ctx, cancel := context.WithTimeout(ctx, clockProbeTimeout)
	defer cancel()
	concurrent.Collect(m.excludeSelf(voters), len(voters)+1, func(voter clockVoter) (api.Empty, error) {
		return method.Call(ctx, m.endpoint, voter.address, api.Empty{})
	})
}

// probePeers yields the probe of each other voter as it ends. A confirmed node needs the confirmed clocks only of its shard.
func (m *clockMonitor) probePeers(ctx context.Context, voters []clockVoter, isConfirmed bool) iter.Seq[clockProbe] {
	peers := m.excludeSelf(voters)
	probes := make(chan clockProbe, len(peers))
	for _, peer := range peers {
		go func() {
			probe := clockProbe{clockVoter: peer}
			var confirmation sync.WaitGroup
			if peer.isReplica || !isConfirmed {
				confirmation.Go(func() { probe.confirmed = m.probePeer(ctx, readConfirmedClock, peer.address) })
			}
			probe.wall = m.probePeer(ctx, readWallClock, peer.address)
			confirmation.Wait()
			probes <- probe
		}()
	}
	return func(yield func(clockProbe) bool) {
		for range peers {
			if !yield(<-probes) {
				return
			}
		}
	}
}

// probePeer returns the answer with the shortest round trip, or the zero value.
func (m *clockMonitor) probePeer(ctx context.Context, method clockMethod, address string) (best hlc.Answer) {
	bestRoundTrip := maxRoundTrip
	for count := 0; count < maxProbeCount && bestRoundTrip > preciseRoundTrip; count++ {
		sentAt := m.physical.ReadUptime()
		remote, err := method.Call(ctx, m.endpoint, address, clockRequest{m.physical.IsConfirmed()})
		if err != nil {
			break
		}
		if receivedAt := m.physical.ReadUptime(); receivedAt-sentAt < bestRoundTrip {
			best, bestRoundTrip = hlc.Answer{SentAt: sentAt, ReceivedAt: receivedAt, Time: remote}, receivedAt-sentAt
		}
	}
	return best
}
