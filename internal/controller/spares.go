package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// spareProbeCount is how often an operator's request probes a spare before a fault counts.
const spareProbeCount = 3

// spareFaults maps the peer address of each checked spare to the reason why it cannot join a shard, or to "".
type spareFaults map[string]string

func (f spareFaults) listUnusable() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(address string) bool { return f[address] == "" })
}

func (f spareFaults) listUsable() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(address string) bool { return f[address] != "" })
}

func (l *leader) listRunningSpares() (addresses []string) {
	l.machine.read(func(state *clusterstate.State) {
		for address, node := range state.Nodes {
			if node.IsSpare() && !node.IsDown {
				addresses = append(addresses, address)
			}
		}
	})
	return addresses
}

// findShardLeader returns the leader and the size of the shard of the node at address. They are zero if unknown.
func (l *leader) findShardLeader(address string) (shardLeader string, storedBytes int64) {
	l.machine.read(func(state *clusterstate.State) {
		if node, err := state.FindNode(address); err == nil && node.Shard != nil {
			shard := state.Shards[*node.Shard]
			if report := l.heartbeats.getLeaderReport(shard, time.Now()); report != nil {
				storedBytes = report.Load.StoredBytes
			}
			shardLeader = shard.Leader
		}
	})
	return shardLeader, storedBytes
}

func keepsUnlistedReplica(node *clusterstate.Node, heartbeat api.Heartbeat) bool {
	report := heartbeat.Replica
	return report != nil && heartbeat.MapVersion >= node.AssignedVersion && (node.Shard == nil || *node.Shard != report.Shard)
}

func (l *leader) recordUnreleasedReplica(state *clusterstate.State, heartbeat api.Heartbeat, now time.Time) {
	if node := state.Nodes[heartbeat.PeerAddress]; node != nil && keepsUnlistedReplica(node, heartbeat) {
		l.unreleasedSince.LoadOrStore(heartbeat.PeerAddress, now)
	} else {
		l.unreleasedSince.Delete(heartbeat.PeerAddress)
	}
}

// isReleaseOverdue reports whether the node at address has waited for more than nodeTimeout to delete its former replica.
// It can open no other until then.
func (l *leader) isReleaseOverdue(address string) bool {
	since, isWaiting := l.unreleasedSince.Load(address)
	return isWaiting && l.heartbeats.get(address).receivedAt.Sub(since.(time.Time)) > nodeTimeout
}

// probeSpares calls spares, because a heartbeat does not prove that a node accepts connections. If shardLeader
// answers, it and each spare also call each other.
func (l *leader) probeSpares(ctx context.Context, spares []string, shardLeader string) spareFaults {
	var shard api.MemberHealth
	var request api.HealthRequest
	if shardLeader != "" && len(spares) > 0 {
		var err error
		if shard, err = health.AskMember(ctx, l.config.Endpoint, shardLeader, api.HealthRequest{Peers: spares}); err == nil {
			request.Peers = []string{shardLeader}
		}
	}
	reached := slices.DeleteFunc(slices.Clone(spares), func(address string) bool { return slices.Contains(shard.UnreachablePeers, address) })
	faults, answers := spareFaults{}, health.AskMembers(ctx, l.config.Endpoint, reached, request)
	for _, address := range spares {
		switch spare := answers[address]; {
		case l.isReleaseOverdue(address):
			faults[address] = "keeps a replica that its former shard has not released"
		case slices.Contains(shard.UnreachablePeers, address):
			faults[address] = "does not answer the shard's leader"
		case spare == nil:
			faults[address] = "does not answer"
		case len(spare.UnreachablePeers) > 0:
			faults[address] = "cannot reach the shard's leader"
		case spare.Process.SupportedVersion < shard.ClusterVersion:
			faults[address] = "runs an earlier release than the shard"
		default:
			faults[address] = ""
		}
	}
	return faults
}

// lockReservations marks the spares whose stop is reserved, because the check of that stop has not counted them as
// members of any shard. No stop is reserved until unlock, which must follow the commit of the chosen spares.
func (l *leader) lockReservations(faults spareFaults) (unlock func()) {
	l.reservationMutex.Lock()
	l.machine.read(func(state *clusterstate.State) {
		for address := range state.StopReservations {
			if node := state.Nodes[address]; node != nil && node.IsSpare() && state.IsStopReserved(address, time.Now()) {
				faults[address] = "is reserved for a stop"
			}
		}
	})
	return l.reservationMutex.Unlock
}

// addDiskFaults marks the spares whose free space is below storedBytes and the part of the reserve that a copy leaves free.
func (l *leader) addDiskFaults(faults spareFaults, storedBytes int64) {
	const emptyReplicaBytes = 16 << 20
	requiredBytes := storedBytes + storedBytes/8 + emptyReplicaBytes
	for address, fault := range faults {
		if freeBytes := l.heartbeats.get(address).DiskFreeBytes; fault == "" && freeBytes != nil && *freeBytes < requiredBytes {
			faults[address] = fmt.Sprintf("has %s of free disk space, expected %s", humanize.Bytes(uint64(*freeBytes)), humanize.Bytes(uint64(requiredBytes)))
		}
	}
}

// confirmSpareFaults is probeSpares for all running spares, and ignores a fault that a repetition does not show.
func (l *leader) confirmSpareFaults(ctx context.Context, shardLeader string) spareFaults {
	faults := l.probeSpares(ctx, l.listRunningSpares(), shardLeader)
	for range spareProbeCount - 1 {
		maps.Copy(faults, l.probeSpares(ctx, faults.listUnusable(), shardLeader))
	}
	return faults
}

// explainRefusal adds faults to a refusal.
func (l *leader) explainRefusal(err error, faults spareFaults) error {
	var reasons []string
	l.machine.read(func(state *clusterstate.State) {
		for _, address := range faults.listUnusable() {
			reasons = append(reasons, "spare "+state.NameNode(address)+" "+faults[address])
		}
	})
	if len(reasons) == 0 || !transport.HasCode(err, api.CodeRefused) {
		return err
	}
	return clusterstate.Refusef("%v: %s", err, strings.Join(reasons, ", "))
}
