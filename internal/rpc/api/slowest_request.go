package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// SlowestRequestWindow is how long after the end of a migration its slots' requests still count for it.
const SlowestRequestWindow = 15 * time.Second

// SlowestRequest is the longest time that a request on the slots of migration ID has spent in one node.
type SlowestRequest struct {
	ID       Epoch         `json:"id"`
	Duration time.Duration `json:"duration_ns"`
	// IsStored, in a response, means that Duration will outlive the controller's leader.
	IsStored bool `json:"is_stored,omitzero"`
}

// ReportSlowestRequests raises MigrationProgress.SlowestRequestMicros. The controller's leader serves it.
const ReportSlowestRequests = transport.Method[[]SlowestRequest, []SlowestRequest]("migration.report_slowest")
