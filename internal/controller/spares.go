package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/controller/placement"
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

func (p *replicaPlacer) listRunningSpares() (addresses []string) {
	p.machine.read(func(state *clusterstate.State) {
		for address, node := range state.Nodes {
			if node.IsSpare() && !node.IsDown {
				addresses = append(addresses, address)
			}
		}
	})
	return addresses
}

// findShardLeader returns the leader and the size of the shard of the node at address. They are zero if unknown.
func (p *replicaPlacer) findShardLeader(address string) (shardLeader string, storedBytes int64) {
	p.machine.read(func(state *clusterstate.State) {
		if node, err := state.FindNode(address); err == nil && node.Shard != nil {
			shard := state.Shards[*node.Shard]
			if report := p.heartbeats.getLeaderReport(shard, time.Now()); report != nil {
				storedBytes = report.Load.StoredBytes
			}
			shardLeader = shard.Leader
		}
	})
	return shardLeader, storedBytes
}

// probeSpares calls spares, because a heartbeat does not prove that a node accepts connections. If shardLeader
// answers, it and each spare also call each other.
func (p *replicaPlacer) probeSpares(ctx context.Context, spares []string, shardLeader string) spareFaults {
	var shard api.MemberHealth
	var request api.HealthRequest
	if shardLeader != "" && len(spares) > 0 {
		var err error
		if shard, err = health.AskMember(ctx, p.config.Endpoint, shardLeader, api.HealthRequest{Peers: spares}); err == nil {
			request.Peers = []string{shardLeader}
		}
	}
	reached := slices.DeleteFunc(slices.Clone(spares), func(address string) bool { return slices.Contains(shard.UnreachablePeers, address) })
	faults, answers := spareFaults{}, health.AskMembers(ctx, p.config.Endpoint, reached, request)
	for _, address := range spares {
		switch spare := answers[address]; {
		case p.nodes.isReleaseOverdue(address):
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
// members of any shard. It also marks the draining ones. No stop is reserved and no drain starts until unlock,
// which must follow the commit of the chosen spares.
func (p *replicaPlacer) lockReservations(faults spareFaults) (unlock func()) {
	p.stops.reservationMutex.Lock()
	p.machine.read(func(state *clusterstate.State) {
		for address, isDraining := range state.ListDrainingNodes() {
			if isDraining && state.Nodes[address].IsSpare() {
				faults[address] = "is on a draining machine"
			}
		}
		for address := range state.StopReservations {
			if node := state.Nodes[address]; node != nil && node.IsSpare() && state.IsStopReserved(address, time.Now()) {
				faults[address] = "is reserved for a stop"
			}
		}
	})
	return p.stops.reservationMutex.Unlock
}

// addDiskFaults marks the spares whose free space does not suffice for storedBytes.
func (p *replicaPlacer) addDiskFaults(faults spareFaults, storedBytes int64) {
	for address, fault := range faults {
		heartbeat := p.heartbeats.get(address)
		requiredBytes := placement.ComputeRequiredBytes(storedBytes, heartbeat.DiskReserveBytes)
		if freeBytes := heartbeat.DiskFreeBytes; fault == "" && freeBytes != nil && *freeBytes < requiredBytes {
			faults[address] = fmt.Sprintf("has %s of free disk space, expected %s", humanize.Bytes(uint64(*freeBytes)), humanize.Bytes(uint64(requiredBytes)))
		}
	}
}

// confirmSpareFaults is probeSpares for all running spares, and ignores a fault that a repetition does not show.
func (p *replicaPlacer) confirmSpareFaults(ctx context.Context, shardLeader string) spareFaults {
	faults := p.probeSpares(ctx, p.listRunningSpares(), shardLeader)
	for range spareProbeCount - 1 {
		maps.Copy(faults, p.probeSpares(ctx, faults.listUnusable(), shardLeader))
	}
	return faults
}

// explainRefusal adds faults to a refusal.
func (p *replicaPlacer) explainRefusal(err error, faults spareFaults) error {
	var reasons []string
	p.machine.read(func(state *clusterstate.State) {
		for _, address := range faults.listUnusable() {
			reasons = append(reasons, "spare "+state.NameNode(address)+" "+faults[address])
		}
	})
	if len(reasons) == 0 || !transport.HasCode(err, api.CodeRefused) {
		return err
	}
	return clusterstate.Refusef("%v: %s", err, summarizeAddresses(reasons))
}
