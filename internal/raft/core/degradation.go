package core

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/degradation"
)

// The context of these messages is a degradation.Ping. The library never sees them.
const (
	msgPing     raftpb.MessageType = 128
	msgPingResp raftpb.MessageType = 129
)

// degradedTransferTicks separates the transfers of a degraded leader, because one that fails pauses the writes.
const degradedTransferTicks = 20

type degradationState struct {
	monitor degradation.Monitor
	// isSampling means that TimerSample runs. It does not in an idle group without a degraded member.
	isSampling bool
	deposition deposition
}

func (n *Node) isDegraded() bool { return n.degradation.monitor.GetFault() != degradation.NoFault }

// describeStarvation returns the fields of View. An idle group measures nothing.
func (n *Node) describeStarvation() (isStarved, isSlowerThanLeader bool) {
	d, now := &n.degradation, n.config.ReadUptime()
	return d.isSampling && d.monitor.IsStarved(now), d.isSampling && d.monitor.IsSlowerThanLeader(now)
}

func (l *Link) isDegraded() bool { return l.measurements.GetFault() != degradation.NoFault }

// recordRequest follows each request that the leader serves.
func (n *Node) recordRequest(byteCount int) {
	n.degradation.monitor.RecordRequest(byteCount)
	n.startSampling()
}

func (n *Node) startSampling() {
	if d := &n.degradation; !d.isSampling && n.config.MeasureUsage != nil {
		d.isSampling = true
		d.monitor.StartSampling(n.config.ReadUptime(), n.config.MeasureUsage(), n.listVoterMeasurements())
		n.scheduleSample()
	}
}

// scheduleSample draws the delay, because a fixed period could always miss a periodic stall, such as that of a CPU quota.
func (n *Node) scheduleSample() {
	n.host.StartTimer(TimerSample, degradation.SampleInterval/2+n.drawDelay(degradation.SampleInterval))
}

func (n *Node) listVoterMeasurements() (peers []*degradation.Peer) {
	for _, l := range n.network.links {
		if n.metadata.Membership.isVoter(l.Peer.ID) {
			peers, l.measurements.Socket = append(peers, &l.measurements), nil
			if accepted := n.findAccepted(l.Peer.ID); accepted != nil {
				l.measurements.Socket = accepted.stream
			}
		}
	}
	return peers
}

func (n *Node) handleSampleTimer(lateness time.Duration) {
	d := &n.degradation
	// A follower takes any byte from its leader for a heartbeat, so a leader that has stepped down must send no ping.
	if d.isSampling = n.hasLeader() && n.metadata.Membership.isVoter(n.metadata.MemberID); !d.isSampling {
		if n.isDegraded() && !n.isClosed {
			n.startSampling()
		}
		return
	}
	now, previousFault := n.config.ReadUptime(), d.monitor.GetFault()
	var needsSync bool
	d.isSampling, needsSync = d.monitor.AddSample(degradation.Sample{
		Now: now, Lateness: lateness, IsLeader: n.isLeader(), Peers: n.listVoterMeasurements(), SoleFollower: n.findSoleFollower(),
		MeasureUsage: n.config.MeasureUsage,
	})
	if d.monitor.GetFault() != previousFault {
		n.announceFault()
	}
	if n.publishView(); !d.isSampling {
		return
	}
	if needsSync && !n.isDiskFull {
		n.queueEmptyAppend()
	}
	n.sendPings(now)
	n.judgeCongestion(now)
	n.scheduleSample()
}

func (n *Node) sendPings(now time.Duration) {
	for _, l := range n.network.links {
		if l.connection != nil && n.metadata.Membership.isVoter(l.Peer.ID) {
			segments := l.connection.stream.TakeSegmentCounts()
			if accepted := n.findAccepted(l.Peer.ID); accepted != nil {
				segments.AddCounts(accepted.stream.TakeSegmentCounts())
			}
			ping := n.degradation.monitor.MakePing(&l.measurements, segments, now)
			ping.CanLead, ping.MaxLogRate = n.canServeAtOnce(), n.computeMaxLogRate()
			n.sendPing(msgPing, l, n.encodePing(ping))
		}
	}
}

func (n *Node) encodePing(ping degradation.Ping) []byte {
	return ping.Encode(n.metadata.Membership.Version.Supports(clusterversion.LinkReports))
}

func (n *Node) announceFault() {
	n.publishView()
	if !n.isDegraded() {
		n.host.Log(slog.LevelInfo, "the replica is no longer degraded")
		return
	}
	levels := n.degradation.monitor.GetLevels()
	n.host.Log(slog.LevelWarn, "the replica is degraded", "fault", n.degradation.monitor.GetFault().String(),
		"scheduling_delay_micros", levels[degradation.SlowCPU], "log_write_micros", levels[degradation.SlowDisk],
		"lost_segments_per_million", levels[degradation.PacketLoss], "round_trip_micros", levels[degradation.SlowLink])
}

func (n *Node) sendPing(messageType raftpb.MessageType, l *Link, encoded []byte) {
	n.sendMessage(&raftpb.Message{Type: &messageType, To: &l.Peer.ID, Term: new(n.state.Term), Context: encoded})
}

// receivePing answers only within the own term, because a leader takes any byte from a follower for a heartbeat response.
func (n *Node) receivePing(message *raftpb.Message) {
	if message.GetFrom() == n.softState.Lead && message.GetTerm() > n.state.Term {
		n.suspectLeader(CauseHigherTerm)
	}
	ping, isValid := degradation.DecodePing(message.GetContext())
	l := n.findLink(message.GetFrom())
	if !isValid || l == nil || message.GetTerm() != n.state.Term {
		return
	}
	if message.GetType() == msgPingResp {
		if next, hasNext := n.degradation.monitor.RecordAnswer(&l.measurements, ping, n.config.ReadUptime()); hasNext && n.hasLeader() {
			n.sendPing(msgPing, l, n.encodePing(next))
		}
		return
	}
	now := n.config.ReadUptime()
	n.degradation.monitor.RecordPing(&l.measurements, ping, now)
	n.sendPing(msgPingResp, l, message.GetContext())
	if ping.RequestsSamples {
		n.startSampling()
	}
	if n.degradation.isSampling && n.hasLeader() {
		n.judgeCongestion(now)
	}
}

// transferIfDegraded reports whether it has begun a transfer.
func (n *Node) transferIfDegraded() bool {
	l := &n.leadership
	if l.degradedWaitTicks = max(l.degradedWaitTicks-1, 0); l.degradedWaitTicks > 0 || !n.isDegraded() {
		return false
	}
	isEligible := func(link *Link, _ uint64) bool {
		return !link.isDegraded() && !link.condition.isDiskFull && slices.Contains(n.metadata.Membership.Addresses, link.Peer.Address)
	}
	// The reports of a follower's progress wait in the queue of a congested leader.
	matchIndexes := n.listCaughtUpMembers(1)
	for _, link := range n.network.links {
		if n.view.Fault == degradation.SlowLink && n.isMemberActive(link.Peer.ID) && link.measurements.CanLead(n.config.ReadUptime()) {
			matchIndexes[link.Peer.ID] = n.getMatchIndex(link.Peer.ID)
		}
	}
	if n.beginTransferAmong(matchIndexes, Cause(n.degradation.monitor.GetFault().String()), isEligible) {
		l.degradedWaitTicks = degradedTransferTicks
	}
	return l.degradedWaitTicks > 0
}
