package clusterversion

// Feature names a record, an entry, a message or a replicated decision. Its value is the first version that has it.
type Feature Version

// Features that every peer has. Only the replay of stored log entries checks for them.
const (
	// Catalog is the versioned document that the controllers order and each shard commits.
	Catalog = Feature(Release050)
	// RevokedSpans name the outdated copies of slots that a repair of the ownership has discarded.
	RevokedSpans = Feature(Release060)
	// TimelinesAtActivation lets an Activate start the first timeline of a shard's archive.
	TimelinesAtActivation = Feature(Release060)
	// StagedScripts keep the scripts of an import apart until its activation, and let their deletions travel.
	StagedScripts = Feature(Release060)
)

// Features that a peer of version MinPeer lacks. Each needs a check before it is written.
const (
	// RequestIdentities are the slot records that hold the results of REQUEST, and the catalog's keys that require one.
	RequestIdentities = Feature(Release070)
)

// Supports reports whether a group or a peer of version v understands feature.
func (v Version) Supports(feature Feature) bool { return v >= Version(feature) }
