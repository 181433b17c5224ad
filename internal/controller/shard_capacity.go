package controller

import (
	"fmt"
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// fillingFraction is the share of a disk's capacity from which the automatic mode moves slots off it. Beyond it, compactions may lack space.
	fillingFraction = 0.5
	// maxMoveDelay bounds the time for which a plan waits for an overloaded machine.
	maxMoveDelay = 20 * time.Second
)

// getDiskName is equal for the nodes that share their free space.
func (t *term) getDiskName(node *clusterstate.Node) string {
	if id := t.heartbeats.get(node.PeerAddress).DiskID; id != 0 {
		return fmt.Sprintf("%s/%x", node.GetMachine(), id)
	}
	return node.GetMachine()
}

// diskUsage describes a disk with replicas. freeBytes excludes its reserve.
type diskUsage struct {
	storedBytes, freeBytes int64
	replicaCount           int
}

func (u diskUsage) getCapacity() float64 { return float64(max(u.storedBytes+u.freeBytes, 1)) }

// measureDisks omits a disk whose free space is unknown.
func (t *term) measureDisks(state *clusterstate.State, now time.Time) map[string]diskUsage {
	disks := map[string]diskUsage{}
	for _, shard := range state.Shards {
		report := t.heartbeats.getLeaderReport(shard, now)
		for _, address := range shard.Replicas {
			if heartbeat := t.heartbeats.get(address); heartbeat.DiskFreeBytes != nil && report != nil {
				name := t.getDiskName(state.Nodes[address])
				usage, freeBytes := disks[name], *heartbeat.DiskFreeBytes-heartbeat.DiskReserveBytes
				if usage.replicaCount > 0 {
					freeBytes = min(freeBytes, usage.freeBytes)
				}
				disks[name] = diskUsage{usage.storedBytes + report.Load.StoredBytes, freeBytes, usage.replicaCount + 1}
			}
		}
	}
	return disks
}

// computeByteCapacity returns rebalance.Shard.ByteCapacity. The replicas on a disk get equal parts of it.
func computeByteCapacity(diskNames []string, disks map[string]diskUsage) float64 {
	capacity := math.Inf(1)
	for _, name := range diskNames {
		if usage, isKnown := disks[name]; isKnown {
			capacity = min(capacity, usage.getCapacity()/float64(usage.replicaCount))
		}
	}
	if math.IsInf(capacity, 1) {
		return 0
	}
	return capacity
}

// hasFillingDisk reports whether a disk is beyond fillingFraction while another is below it.
func hasFillingDisk(disks map[string]diskUsage) bool {
	fillingCount := 0
	for _, usage := range disks {
		if float64(usage.storedBytes) > fillingFraction*usage.getCapacity() {
			fillingCount++
		}
	}
	return fillingCount > 0 && fillingCount < len(disks)
}

// isMoveDelayed implements clusterstate.LiveConditions.IsDelayed.
func (p *planCoordinator) isMoveDelayed(plan *api.Plan, destination api.ShardID, now time.Time) bool {
	return now.Sub(plan.CreatedAt).Abs() < maxMoveDelay && p.capacities.Load().shards[destination].HasSlowMachine
}
