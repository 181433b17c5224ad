package api

import (
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// CutShard is one participant of a cut. Both lists hold peer addresses.
type CutShard struct {
	Shard ShardID  `json:"shard"`
	Peers []string `json:"peers"`
	// PinningReplicas pin the shard's state at the cut.
	PinningReplicas []string `json:"pinning_replicas"`
}

// Cut is the state of several shards at one commit timestamp. Whatever the clocks, it holds every write that was
// acknowledged or read before one of its writes was sent.
type Cut struct {
	Timestamp hlc.Timestamp `json:"timestamp"`
	// Snapshots has the order of the request.
	Snapshots []SnapshotID `json:"snapshots"`
}

// PinCut is served by any replica, which coordinates the leaders. So the hold does not depend on the distance of the caller.
const PinCut = transport.Method[[]CutShard, Cut]("snapshot.pin_cut")
