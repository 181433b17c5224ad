package api

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// MeasureSpace asks any replica of a shard for its disk space.
const MeasureSpace = transport.Method[SpaceRequest, SpaceReport]("shard.space")

// SpaceRequest names the slots whose size a SpaceReport includes.
type SpaceRequest struct {
	Shard ShardID  `json:"shard"`
	Slots slot.Set `json:"slots"`
}

// SpaceReport is the disk space of one replica.
type SpaceReport struct {
	// StoredBytes is the estimated size of the requested slots.
	StoredBytes int64 `json:"stored_bytes"`
	// SpareBytes is how much imports may add. It is negative inside the reserve.
	SpareBytes int64 `json:"spare_bytes"`
	// FileSystemID is equal for replicas that share their free space. It is empty if that is unknown.
	FileSystemID string `json:"file_system_id,omitempty"`
}
