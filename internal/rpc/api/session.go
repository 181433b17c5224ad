package api

import (
	"reflect"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// SessionStream is served by every controller. Each node keeps one open to each controller, so that
// neither an election nor a change of the map's source needs a connection. Each message is a line of JSON.
const SessionStream = "node.session"

// NodeMessage is sent by a node on SessionStream. It has one field.
type NodeMessage struct {
	// ClusterID is the first message. A controller with an empty directory has accepted the stream without that check.
	ClusterID string `json:"cluster_id,omitempty"`
	// Heartbeat and Delta get one answer each, which precedes the node's next one. A follower relays them to its leader.
	Heartbeat *Heartbeat      `json:"heartbeat,omitempty"`
	Delta     *HeartbeatDelta `json:"delta,omitempty"`
	// Watch starts the updates of the map, and EndsWatch ends them.
	Watch     *WatchRequest `json:"watch,omitempty"`
	EndsWatch bool          `json:"ends_watch,omitempty"`
}

// ControllerMessage is sent by a controller on SessionStream.
type ControllerMessage struct {
	*MapUpdate
	// LeaderTerm is the term in which the controller has begun to lead, or 0 once it has ceased to.
	LeaderTerm *uint64 `json:"leader_term,omitempty"`
	// SilentControllers accompanies LeaderTerm. They do not answer the leader, so their maps do not advance.
	SilentControllers []string `json:"silent_controllers,omitempty"`
	// Reply or Error answers a heartbeat.
	Reply *HeartbeatReply  `json:"reply,omitempty"`
	Error *transport.Error `json:"error,omitempty"`
}

// HeartbeatDelta stands for the session's previous Heartbeat with other measurements.
type HeartbeatDelta struct {
	MapVersion    uint64    `json:"map"`
	DiskFreeBytes *int64    `json:"disk,omitempty"`
	AppliedIndex  uint64    `json:"index,omitempty"`
	Load          ShardLoad `json:"load,omitzero"`
	FollowerLoad  Rates     `json:"reads,omitzero"`
}

// NewHeartbeatMessage returns a delta if current differs from previous only in its measurements.
func NewHeartbeatMessage(previous, current Heartbeat) NodeMessage {
	delta := HeartbeatDelta{MapVersion: current.MapVersion, DiskFreeBytes: current.DiskFreeBytes}
	if report := current.Replica; report != nil {
		delta.AppliedIndex, delta.FollowerLoad = report.AppliedIndex, report.FollowerLoad
		if report.Leadership != nil {
			delta.Load = report.Leadership.Load
		}
	}
	if reflect.DeepEqual(delta.ApplyTo(previous), current) {
		return NodeMessage{Delta: &delta}
	}
	return NodeMessage{Heartbeat: &current}
}

// ApplyTo returns a copy of heartbeat with the measurements of d.
func (d HeartbeatDelta) ApplyTo(heartbeat Heartbeat) Heartbeat {
	heartbeat.MapVersion, heartbeat.DiskFreeBytes = d.MapVersion, d.DiskFreeBytes
	if heartbeat.Replica != nil {
		report := *heartbeat.Replica
		heartbeat.Replica, report.AppliedIndex = &report, d.AppliedIndex
		report.FollowerLoad = d.FollowerLoad
		if report.Leadership != nil {
			report.Leadership = new(*report.Leadership)
			report.Leadership.Load = d.Load
		}
	}
	return heartbeat
}
