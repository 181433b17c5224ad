package shard

import "github.com/slotkv/slotkv/internal/base/clusterversion"

// Supports reports whether the shard's group has committed a cluster version that has feature. The effect of an entry must not depend on it.
func (s *Shard) Supports(feature clusterversion.Feature) bool {
	return s.GetReplica().GetClusterVersion().Supports(feature)
}
