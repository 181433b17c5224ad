// Package descriptors divides a process's limit on open files among its uses, so that no port can
// exhaust the descriptors that the store and the log need.
package descriptors

import (
	"math"
	"syscall"
)

// Quota holds the maximum descriptor count of each use. The remainder of the limit is for the rest of the log,
// for dialed connections and for the duplicates that peer streams make.
type Quota struct {
	ClientConnections int
	HTTPConnections   int
	// NodePeerConnections and ControllerPeerConnections count accepted connections. A controller has
	// no client port and no store, but every node connects to it.
	NodePeerConnections, ControllerPeerConnections int
	StoreFiles                                     int
	// LogFiles bounds the segments that are kept for a replica that is down.
	LogFiles int
}

// GetQuota returns the quota under this process's limit on open files.
func GetQuota() Quota {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return computeQuota(int(min(limit.Cur, math.MaxInt32)))
}

func computeQuota(limit int) Quota {
	const minReservedCount, maxReservedCount, maxControllerConnections = 2048, 8192, 32768
	reservedCount := min(max(limit/8, minReservedCount), maxReservedCount, limit/2)
	return Quota{
		ClientConnections:         limit - reservedCount,
		HTTPConnections:           reservedCount / 32,
		NodePeerConnections:       reservedCount / 8,
		ControllerPeerConnections: min(limit/2, maxControllerConnections),
		StoreFiles:                reservedCount / 2,
		LogFiles:                  reservedCount / 4,
	}
}
