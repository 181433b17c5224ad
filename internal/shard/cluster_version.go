package shard

import "github.com/slotkv/slotkv/internal/base/clusterversion"

// HasClusterVersion reports whether every replica understands the records, entries and messages of version.
// The effect of an entry must not depend on it.
func (s *Shard) HasClusterVersion(version clusterversion.Version) bool {
	return s.GetReplica().GetClusterVersion() >= version
}

// HasClusterVersion implements command.Host.
func (x *execution) HasClusterVersion(version clusterversion.Version) bool {
	return x.leader.shard.HasClusterVersion(version)
}

// Supports reports whether the shard's group has committed a cluster version that has feature.
func (s *Shard) Supports(feature clusterversion.Feature) bool {
	return s.HasClusterVersion(clusterversion.Version(feature))
}
