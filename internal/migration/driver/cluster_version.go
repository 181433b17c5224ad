package driver

import (
	"fmt"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/replica"
)

// versionGuard keeps a source from sending data to a destination whose replicas may not understand it.
type versionGuard struct {
	source *replica.Replica
	// destinationVersion is the highest that an acknowledgement has shown.
	destinationVersion atomic.Uint32
}

func (g *versionGuard) observeAck(ack *routedAck) {
	g.destinationVersion.Store(uint32(max(ack.ClusterVersion, g.getDestinationVersion())))
}

func (g *versionGuard) getDestinationVersion() clusterversion.Version {
	return clusterversion.Version(g.destinationVersion.Load())
}

// checkVersions covers the data that the source has applied before the call.
func (g *versionGuard) checkVersions() error {
	if source, destination := g.source.GetClusterVersion(), g.getDestinationVersion(); destination < source {
		return fmt.Errorf("the destination has cluster version %d, and the source %d; upgrade all replicas of the destination", destination, source)
	}
	return nil
}
