package replica

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	probeTimeout = time.Second
	// Once a leader has answered, a silent peer delays the probe by only leaderProbeTimeout.
	leaderProbeTimeout = 100 * time.Millisecond
)

func getProbeMethod(group string) transport.Method[core.ProbeRequest, core.Report] {
	return transport.Method[core.ProbeRequest, core.Report](formatName(group, "probe"))
}

func getJoinMethod(group string) transport.Method[core.JoinRequest, core.Membership] {
	return transport.Method[core.JoinRequest, core.Membership](formatName(group, "join"))
}

func (r *Replica) serveProbe(_ context.Context, request core.ProbeRequest) (core.Report, error) {
	r.runStep(func() { r.node.HandleProbe(request) })
	return r.makeReport(request.MemberID)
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
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers := make(chan *core.Report, len(probe.Addresses))
	for _, address := range probe.Addresses {
		go func() {
			peer, err := getProbeMethod(r.config.Group).Call(ctx, r.config.Endpoint, address, probe.Request)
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
