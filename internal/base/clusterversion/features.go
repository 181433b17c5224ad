package clusterversion

// Feature names a record, an entry, a message or a replicated decision. Its value is the first version that has it.
type Feature Version

// Features that a peer of version MinPeer lacks. Everything older needs no check before it is written.
const (
	// RequestDeduplication commits the ID and the reply of a routed write in the entry of its effects.
	RequestDeduplication = Feature(Release050)
	// Catalog is the versioned document that the controllers order and each shard commits.
	Catalog = Feature(Release050)
	// OnceDeadlines covers the ONCE tokens with an absolute deadline, and those of a whole transaction.
	OnceDeadlines = Feature(Release050)
	// CommitTimestamps covers the timestamps of log entries and handoffs, the cuts of backups, and the change log.
	CommitTimestamps = Feature(Release050)
	// FailureDomains makes the controllers place every replica by its machine and zone.
	FailureDomains = Feature(Release050)
	// MachineOperations covers drains of machines and zones, the balancing of replicas, and the replacement of controllers.
	MachineOperations = Feature(Release050)
	// ReplicaPings are the messages with which the replicas of a shard find a degraded one.
	ReplicaPings = Feature(Release050)
	// DegradedMachines are the records in the state of the controllers, on which the choice of spares depends.
	DegradedMachines = Feature(Release050)
	// CleanStops are the records with which a rebooted replica resumes beside an absent voter.
	CleanStops = Feature(Release050)
	// MessageLogs are the slot records that hold the published messages for routers.
	MessageLogs = Feature(Release060)
	// RelayOpeners tell the leader which user has opened a relayed stream.
	RelayOpeners = Feature(Release060)
	// JointChanges are the log entries that promote new replicas and remove the replaced ones in one step.
	JointChanges = Feature(Release060)
	// ExchangedClientAddresses lets a known node register with the client address of one that is down.
	ExchangedClientAddresses = Feature(Release060)
	// RevokedSpans name the outdated copies of slots that a repair of the ownership has discarded.
	RevokedSpans = Feature(Release060)
	// TimelinesAtActivation lets an Activate start the first timeline of a shard's archive.
	TimelinesAtActivation = Feature(Release060)
	// ArchivedCatalogs means that every replica writes the changes of the catalog into its segments.
	ArchivedCatalogs = Feature(Release060)
	// RestoreTimestamps extend the restore record of a slot by the time at which a restore last cleared it, or a live import fenced it.
	RestoreTimestamps = Feature(Release060)
	// StagedScripts keep the scripts of an import apart until its activation, and let their deletions travel.
	StagedScripts = Feature(Release060)
	// DumpedDeadlines mark the ONCE tokens with a deadline in the payloads of DUMP and in exported files.
	DumpedDeadlines = Feature(Release060)
	// RequestIdentities are the slot records that hold the results of REQUEST, and the catalog's keys that require one.
	RequestIdentities = Feature(Release070)
)

// Supports reports whether a group or a peer of version v understands feature.
func (v Version) Supports(feature Feature) bool { return v >= Version(feature) }
