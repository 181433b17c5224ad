package replica

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	probeTimeout = time.Second
	// Once a leader has answered, a silent peer delays the probe by only leaderProbeTimeout.
	leaderProbeTimeout = 100 * time.Millisecond
	maxNotedPeers      = 16
)

type probeRequest struct {
	MemberID uint64 `json:"member_id"`
	// IsRestarting means that the member's earlier connections belong to a previous process.
	IsRestarting bool `json:"is_restarting"`
	// IsLeader means that the leader checks for a newer generation, which its followers then do too.
	IsLeader bool `json:"is_leader"`
}

type joinRequest struct {
	MemberID uint64 `json:"member_id"`
	Address  string `json:"address"`
}

func getProbeMethod(group string) transport.Method[probeRequest, report] {
	return transport.Method[probeRequest, report](formatName(group, "probe"))
}

func getJoinMethod(group string) transport.Method[joinRequest, membership] {
	return transport.Method[joinRequest, membership](formatName(group, "join"))
}

func (r *Replica) serveProbe(_ context.Context, request probeRequest) (report, error) {
	r.mutex.Lock()
	if l := r.network.links[request.MemberID]; l != nil && request.IsRestarting {
		// An acknowledgement still buffered there must not count after this report.
		r.dropConnection(l.connection)
	}
	if request.MemberID != 0 && (r.metadata.MemberID == 0 && r.config.MayBootstrap || r.isAtGenesis() && r.isFirstPeer()) {
		r.recovery.noteProgress(request.MemberID, r.recoverySignal)
	}
	if request.IsLeader && !r.isLeader() {
		r.fencing.checkSignal.notify()
	}
	r.processAndUnlock()
	return r.makeReport(request.MemberID)
}

func (r *Replica) isFirstPeer() bool {
	return len(r.config.Peers) > 0 && r.config.Peers[0] == r.config.Endpoint.GetAddress()
}

// noteProgress cuts the probe interval short, once for each peer that turns out to have bootstrapped.
func (s *recoveryState) noteProgress(memberID uint64, recoverySignal signal) {
	if !slices.Contains(s.bootstrappedIDs, memberID) && len(s.bootstrappedIDs) < maxNotedPeers {
		s.bootstrappedIDs = append(s.bootstrappedIDs, memberID)
		recoverySignal.notify()
	}
}

func (r *Replica) makeReport(askingID uint64) (report, error) {
	r.mutex.Lock()
	own := report{
		Address: r.config.Endpoint.GetAddress(), MemberID: r.metadata.MemberID, Peers: sortAddresses(r.config.Peers),
		IsFresh: (r.metadata.MemberID == 0 || r.isAtGenesis() && !r.recovery.isStale) && !r.recovery.hasHistory,
		IsStale: r.recovery.isStale, Term: r.state.Term, Last: r.last, Membership: r.metadata.Membership, IsLeader: r.isLeader(),
		SupersededBy: r.metadata.SupersededBy,
	}
	own.Acknowledged.Index = r.getMatchIndex(askingID)
	// An unknown term never matches, which makes the asking replica rejoin.
	own.Acknowledged.Term, _ = r.log.Term(own.Acknowledged.Index)
	r.mutex.Unlock()
	if err := context.Cause(r.lifetime); err != nil {
		return own, err
	}
	pending, err := r.readMembershipsAfter(own.Membership.Index)
	for _, next := range pending {
		own.PendingVoters = append(own.PendingVoters, next.listVoters()...)
	}
	return own, err
}

func (p *report) listAddresses() []string {
	addresses := slices.Clone(p.Membership.Addresses)
	for _, m := range slices.Concat(p.Membership.Members, p.PendingVoters) {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// probePeers returns the reports of the known peers that answer, by address.
func (r *Replica) probePeers(ctx context.Context, own report, otherAddresses []string, isRestarting bool) map[string]report {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addresses := slices.Compact(sortAddresses(slices.Concat(own.Peers, own.listAddresses(), otherAddresses)))
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == own.Address })
	answers := make(chan *report, len(addresses))
	for _, address := range addresses {
		go func() {
			peer, err := getProbeMethod(r.config.Group).Call(ctx, r.config.Endpoint, address, probeRequest{own.MemberID, isRestarting, own.IsLeader})
			if err != nil || peer.Address != address {
				answers <- nil
				return
			}
			answers <- &peer
		}()
	}
	reports := map[string]report{}
	for range addresses {
		if peer := <-answers; peer != nil {
			reports[peer.Address] = *peer
			if peer.IsLeader {
				defer time.AfterFunc(leaderProbeTimeout, cancel).Stop()
			}
		}
	}
	return reports
}
