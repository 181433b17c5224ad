package core

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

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
}

func (n *Node) isDegraded() bool { return n.degradation.monitor.GetFault() != degradation.NoFault }

func (n *Node) mayBeOverloaded() bool {
	return n.degradation.isSampling && n.degradation.monitor.MayBeOverloaded(n.config.ReadUptime())
}

func (l *Link) isDegraded() bool { return l.measurements.GetFault() != degradation.NoFault }

// recordRequest follows each request that the leader serves.
func (n *Node) recordRequest() {
	n.degradation.monitor.RecordRequest()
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
			peers = append(peers, &l.measurements)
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
		Now: now, Lateness: lateness, IsLeader: n.isLeader(), Peers: n.listVoterMeasurements(), MeasureUsage: n.config.MeasureUsage,
	})
	if d.monitor.GetFault() != previousFault {
		n.logFault()
		n.publishView()
	}
	if !d.isSampling {
		return
	}
	if needsSync && !n.isDiskFull {
		n.queueEmptyAppend()
	}
	for _, l := range n.network.links {
		if l.connection != nil && n.metadata.Membership.isVoter(l.Peer.ID) {
			segments := l.connection.stream.TakeSegmentCounts()
			if accepted := n.findAccepted(l.Peer.ID); accepted != nil {
				segments.AddCounts(accepted.stream.TakeSegmentCounts())
			}
			n.sendPing(msgPing, l, d.monitor.MakePing(&l.measurements, segments, now).Encode())
		}
	}
	n.scheduleSample()
}

func (n *Node) logFault() {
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
			n.sendPing(msgPing, l, next.Encode())
		}
		return
	}
	l.measurements.RecordPing(ping, n.config.ReadUptime())
	n.sendPing(msgPingResp, l, message.GetContext())
	if ping.RequestsSamples {
		n.startSampling()
	}
}

// transferIfDegraded reports whether it has begun a transfer.
func (n *Node) transferIfDegraded() bool {
	l := &n.leadership
	if l.degradedWaitTicks = max(l.degradedWaitTicks-1, 0); l.degradedWaitTicks > 0 || !n.isDegraded() {
		return false
	}
	cause := Cause(n.degradation.monitor.GetFault().String())
	if n.transferToBest(cause, func(link *Link, _ uint64) bool { return !link.isDegraded() && !link.condition.isDiskFull }) {
		if l.degradedWaitTicks = degradedTransferTicks; cause == CauseSlowCPU {
			n.ticker.cpu = cpuHistory{backoffTicks: cpuBackoffTicks}
		}
	}
	return l.degradedWaitTicks > 0
}
