package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	probeTimeout = time.Second
	// Once a leader has answered, a silent peer delays the probe by only leaderProbeTimeout.
	leaderProbeTimeout = 100 * time.Millisecond
)

var errOtherProcess = errors.New("another process answers")

func getProbeMethod(group string) transport.Method[core.ProbeRequest, core.Report] {
	return transport.Method[core.ProbeRequest, core.Report](formatName(group, "probe"))
}

func getRelayProbeMethod(group string) transport.Method[core.Probe, map[string]core.Report] {
	return transport.Method[core.Probe, map[string]core.Report](formatName(group, "relay-probe"))
}

func getJoinMethod(group string) transport.Method[core.JoinRequest, core.Membership] {
	return transport.Method[core.JoinRequest, core.Membership](formatName(group, "join"))
}

func (r *Replica) serveProbe(_ context.Context, request core.ProbeRequest) (core.Report, error) {
	r.storeResumptionCount(request.MemberID, request.ResumptionCount)
	r.runStep(func() { r.node.HandleProbe(request) })
	return r.makeReport(request.MemberID)
}

func (r *Replica) serveRelayProbe(ctx context.Context, probe core.Probe) (map[string]core.Report, error) {
	return r.probePeers(ctx, queryNode(r, func() core.Probe { return r.node.RestrictToActiveMembers(probe) })), nil
}

// probeThrough returns no reports if the relay does not answer.
func (r *Replica) probeThrough(relayAddress string, probe core.Probe) map[string]core.Report {
	ctx, cancel := context.WithTimeout(r.lifetime, 2*probeTimeout)
	defer cancel()
	reports, _ := getRelayProbeMethod(r.config.Group).Call(ctx, r.config.Endpoint, relayAddress, probe)
	return reports
}

// checkJoinSender fails unless the process that answers at request.Address has sent request.
func (r *Replica) checkJoinSender(ctx context.Context, request core.JoinRequest) error {
	if request.Incarnation == 0 {
		return nil
	}
	peer, err := getProbeMethod(r.config.Group).Call(ctx, r.config.Endpoint, request.Address, core.ProbeRequest{})
	if err == nil && peer.Incarnation != request.Incarnation {
		return fmt.Errorf("%w at %s", errOtherProcess, request.Address)
	}
	return err
}

// isDuplicate reports whether another process answers at the address in own.
func (r *Replica) isDuplicate(own *core.Report) bool {
	ctx, cancel := context.WithTimeout(r.lifetime, probeTimeout)
	defer cancel()
	return errors.Is(r.checkJoinSender(ctx, core.JoinRequest{Address: own.Address, Incarnation: own.Incarnation}), errOtherProcess)
}

func (r *Replica) makeReport(askingID uint64) (core.Report, error) {
	own := queryNode(r, func() core.Report { return r.node.MakeReport(askingID) })
	if err := context.Cause(r.lifetime); err != nil {
		return own, err
	}
	err := own.LoadPendingVoters(r.log)
	return own, err
}

// probePeers returns the reports of the peers that answer, by address.
func (r *Replica) probePeers(ctx context.Context, probe core.Probe) map[string]core.Report {
	return groupProbe{r.config.Group, probe}.send(ctx, r.config.Endpoint, probeTimeout)
}

// groupProbe is a probe that a process outside of the group can send.
type groupProbe struct {
	Group string `json:"group"`
	core.Probe
}

func (probe groupProbe) send(ctx context.Context, endpoint *transport.Endpoint, timeout time.Duration) map[string]core.Report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan *core.Report, len(probe.Addresses))
	for _, address := range probe.Addresses {
		go func() {
			peer, err := getProbeMethod(probe.Group).Call(ctx, endpoint, address, probe.Request)
			if err != nil || peer.Address != address {
				answers <- nil
				return
			}
			answers <- &peer
		}()
	}
	reports := map[string]core.Report{}
	for range probe.Addresses {
		if peer := <-answers; peer != nil {
			reports[peer.Address] = *peer
			if peer.IsLeader {
				defer time.AfterFunc(leaderProbeTimeout, cancel).Stop()
			}
		}
	}
	return reports
}
