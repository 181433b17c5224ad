package catalog

import (
	"cmp"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// Upgrade holds the cluster version. It needs no version of its own, because every binary that could pass the hold enforces it.
var Upgrade = defineSection[VersionHold]("upgrade", clusterOnly)

// VersionHold is the zero value unless an operator holds the cluster version.
type VersionHold struct {
	HeldVersion clusterversion.Version `json:"held_version,omitzero"`
}

// Validate implements Value.
func (h VersionHold) Validate() error {
	if h.HeldVersion != 0 && h.HeldVersion < clusterversion.MinPeer {
		return fmt.Errorf("the held cluster version is %d, expected at least %d", h.HeldVersion, clusterversion.MinPeer)
	}
	return nil
}

// GetVersionLimit returns the highest cluster version to which a Raft group with c may switch.
func (c Catalog) GetVersionLimit() clusterversion.Version {
	return min(cmp.Or(Upgrade.DecodeValue(c).HeldVersion, clusterversion.Latest), clusterversion.Latest)
}
