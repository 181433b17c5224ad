package placement

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Node is what PlanMoves knows about a node.
type Node struct {
	api.NodeIdentity
	IsDown bool
	// IsSpare is true for a running spare that may join a shard.
	IsSpare bool
	// IsFailed is true for a replica that is due for a repair.
	IsFailed   bool
	IsDraining bool
	// IsAvoided makes the node's machine the last choice of a necessary move, and excludes it from optional ones.
	IsAvoided bool
	// IsOverloaded means that the machine cannot follow all its replicas. It implies IsAvoided.
	IsOverloaded bool
	// IsNew keeps balancing from taking a spare that an operator may have started for a new shard.
	IsNew bool
	// IsCopying is true for a running replica that has not reported a vote, so that FreeBytes may predate its data.
	IsCopying bool
	// FreeBytes is nil if it is unknown.
	FreeBytes *int64
	// The nodes of a machine that have the same DiskID share FreeBytes, of which ReserveBytes must stay free.
	DiskID       uint64
	ReserveBytes int64
}

// isReusable reports whether the node could join another shard once its replica has moved.
func (n *Node) isReusable() bool { return !n.IsDown && !n.IsFailed && !n.IsDraining }

// Shard is what PlanMoves knows about a shard.
type Shard struct {
	api.ShardRecord
	// Reason is that of the last replacement, while Retiring is not empty.
	Reason api.MoveReason
	// Voters is empty unless a leader serves the shard.
	Voters      []string
	StoredBytes int64
	// DeferredSpare is that of an api.DeferredReplacement, or empty.
	DeferredSpare string
	// AbsentMembers do not answer the leader, or their stop is reserved. They permit only a repair, and their own drain.
	AbsentMembers []string
	// IsMigrating excludes the shard from balancing.
	IsMigrating bool
	// IsImprovementDue permits a move for api.ReasonPlacement.
	IsImprovementDue bool
}

// Cluster is the input of PlanMoves.
type Cluster struct {
	Domains *Domains
	// Nodes is keyed by peer address.
	Nodes  map[string]*Node
	Shards []*Shard
	// OutageLimit bounds the concurrent moves during and after a mass failure.
	OutageLimit int
	IsBalancing bool
	// MayJoin, if set, restricts the spares of each shard.
	MayJoin func(shard api.ShardID, spareAddress string) bool

	// forecastBytes is the growth of each disk by the moves that completeMove has assumed.
	forecastBytes map[disk]int64
}

type disk struct {
	Location
	id uint64
}

func (c *Cluster) locateDisk(node *Node) disk {
	return disk{c.Domains.Locate(node.NodeIdentity), node.DiskID}
}

// ComputeRequiredBytes returns the free space that a spare needs for copies of storedBytes: those, and its reserve or an eighth more.
func ComputeRequiredBytes(storedBytes, reserveBytes int64) int64 {
	const emptyReplicaBytes = 16 << 20
	return storedBytes + max(storedBytes/8, reserveBytes) + emptyReplicaBytes
}

// isSettled reports whether shard has three healthy voters and no change in progress.
func (c *Cluster) isSettled(shard *Shard) bool { return c.isSettledExcept(shard, "") }

// isSettledExcept is isSettled for any condition of the replica at excludedAddress.
func (c *Cluster) isSettledExcept(shard *Shard, excludedAddress string) bool {
	return len(shard.Retiring) == 0 && !slices.ContainsFunc(shard.Replicas, func(address string) bool {
		isHealthy := !c.Nodes[address].IsDown && !c.Nodes[address].IsFailed && slices.Contains(shard.Voters, address)
		return address != excludedAddress && (!isHealthy || slices.Contains(shard.AbsentMembers, address))
	})
}

// ListRunningMoves returns the last replacement of each shard that has not completed it.
func (c *Cluster) ListRunningMoves() (moves []api.ReplicaMove) {
	for _, shard := range c.Shards {
		if len(shard.Retiring) > 0 {
			replaced, spare := c.Nodes[shard.Retiring[len(shard.Retiring)-1]], c.Nodes[shard.Replicas[len(shard.Replicas)-1]]
			moves = append(moves, newMove(shard, replaced, spare, cmp.Or(shard.Reason, api.ReasonOperator)))
		}
	}
	return moves
}

func newMove(shard *Shard, replaced, spare *Node, reason api.MoveReason) api.ReplicaMove {
	return api.ReplicaMove{Shard: shard.ID, From: replaced.NodeIdentity, To: spare.NodeIdentity, Reason: reason, StoredBytes: shard.StoredBytes}
}
