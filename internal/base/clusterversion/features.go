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
	// ShardPipelines are the requests of routers whose commands have several slots.
	ShardPipelines = Feature(Release070)
	// Successors are the hints in Raft's heartbeats and pre-votes that name the next leader.
	Successors = Feature(Release070)
	// MachineLimits are the learned capacities of machines in the state of the controllers.
	MachineLimits = Feature(Release070)
	// LinkReports extend the pings of the replicas by the delays with which followers find a congested leader.
	LinkReports = Feature(Release070)
	// PreparedMigrations keep streaming after their copy, until an entry of the source's log releases them.
	PreparedMigrations = Feature(Release070)
	// RequestIdentities are the slot records that hold the results of REQUEST, and the catalog's keys that require one.
	RequestIdentities = Feature(Release070)
)

// Supports reports whether a group or a peer of version v understands feature.
func (v Version) Supports(feature Feature) bool { return v >= Version(feature) }
