package api

import "github.com/slotkv/slotkv/internal/rpc/transport"

// ReplaceControllerRequest gives the vote of a controller to a standby, which is a running controller outside the group.
type ReplaceControllerRequest struct {
	Controller string `json:"controller"`
	// Standby is chosen by machine and zone if it is empty.
	Standby string `json:"standby,omitempty"`
	// AllowsUnsafePlacement accepts a majority of the controllers on one machine or in one zone.
	AllowsUnsafePlacement bool `json:"allows_unsafe_placement,omitempty"`
	IsDryRun              bool `json:"is_dry_run,omitempty"`
}

// ControllerReplacement is one change of the controllers' group.
type ControllerReplacement struct {
	Controller string `json:"controller"`
	Standby    string `json:"standby"`
	// Addresses are those of the group afterwards.
	Addresses []string `json:"addresses"`
}

// Methods of the controllers' leader.
const (
	// ReplaceController returns once the change is committed, so that any later leader completes it.
	ReplaceController = transport.Method[ReplaceControllerRequest, ControllerReplacement]("controller.replace")
	// ListControllers returns the addresses of the group, including a member that is joining or leaving.
	ListControllers = transport.Method[Empty, []string]("controller.list")
	// AnnounceStandby is ListControllers for a controller that may be outside the group. The request is its address.
	AnnounceStandby = transport.Method[string, []string]("controller.announce_standby")
)

// ListKnownControllers is served by every node and controller. The result may be outdated.
const ListKnownControllers = transport.Method[Empty, []string]("process.list_controllers")
