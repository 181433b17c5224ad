package outcome

// Cause is the reason for a refusal or an unknown outcome. Its values are part of the wire format: append, and never renumber.
type Cause uint8

const (
	// Unspecified is the cause of most Failed requests. A cause that only a later release defines is formatted like it.
	Unspecified Cause = 0
	// NoLeader means that the shard is between leaders.
	NoLeader Cause = 1
	// NotLeader means that the node's shard owns the slot, but another replica leads it.
	NotLeader Cause = 2
	// Moved means that another shard owns the slot. Use NewRedirect for a reply to a client.
	Moved Cause = 3
	// NoOwner means that the node's map names no node for the slot.
	NoOwner Cause = 4
	// NoQuorum means that the leader cannot commit.
	NoQuorum Cause = 5
	// Overloaded means that a queue of the shard or of the node is full.
	Overloaded Cause = 6
	// Throttled means that a migration limits the writes to the slot.
	Throttled Cause = 7
	// Memory means that a memory budget is exhausted.
	Memory Cause = 8
	// DiskFull means that the shard accepts only commands that free disk space.
	DiskFull Cause = 9
	// Restoring means that a restore has fenced the slot.
	Restoring Cause = 10
	// Importing means that a live import has fenced the slot.
	Importing Cause = 11
	// Fenced means that the shard has committed a fence for the request's ID, or has evicted its sender's ID.
	Fenced Cause = 12
	// EarlierRefusal means that the command would have passed a refused command of its connection.
	EarlierRefusal Cause = 13
	// WatchActive means that the slot is served elsewhere, and that a redirect would drop the connection's WATCH.
	WatchActive Cause = 14
	// Disconnected means that the client closed its connection.
	Disconnected Cause = 15
	// LeadershipLost means that the leader's term ended before the request's entry was known to be committed.
	LeadershipLost Cause = 16
	// NoAnswer means that a call to the slot's leader failed.
	NoAnswer Cause = 17
	// Interrupted means that a command on several slots stopped after some of them.
	Interrupted Cause = 18
	// Timeout means that the request's deadline passed.
	Timeout Cause = 19
	// OutOfSequence means that an import's write does not follow the slot's last one.
	OutOfSequence Cause = 20
	// ClocksDisagree means that the command needs the present time, and that no majority of the clocks agrees on it.
	ClocksDisagree Cause = 21
)

// Error codes of replies.
const (
	CodeUnavailable = "UNAVAILABLE"
	CodeUnknown     = "UNKNOWNOUTCOME"
	CodeOutOfMemory = "OOM"
	CodeMoved       = "MOVED"
	CodeTryAgain    = "TRYAGAIN"
)

type causeDefinition struct {
	name        string
	refusalCode string
	description string
	// omitsSuffix is set if the description already says that the command was refused.
	omitsSuffix bool
}

// Stock clients resend a command after MOVED, and some replay a whole pipeline after TRYAGAIN or CLUSTERDOWN,
// including the writes that succeeded. They resend nothing after the other codes.
var causeDefinitions = [...]causeDefinition{
	Unspecified:    {"unspecified", CodeUnavailable, "the request could not be served", false},
	NoLeader:       {"no_leader", CodeUnavailable, "the shard has no leader", false},
	NotLeader:      {"not_leader", CodeUnavailable, "the node does not lead its shard", false},
	Moved:          {"moved", CodeUnavailable, "another shard owns the slot", false},
	NoOwner:        {"no_owner", CodeUnavailable, "no node is known to serve the request", false},
	NoQuorum:       {"no_quorum", CodeUnavailable, "the shard has no quorum or cannot accept writes", false},
	Overloaded:     {"overloaded", CodeUnavailable, "the shard is overloaded", false},
	Throttled:      {"throttled", CodeUnavailable, "the shard is overloaded by writes to a moving slot", false},
	Memory:         {"memory", CodeOutOfMemory, "the memory for client buffers is exhausted", false},
	DiskFull:       {"disk_full", CodeOutOfMemory, "command not allowed while the shard's disk is full", true},
	Restoring:      {"restoring", CodeUnavailable, "the slot is being restored from a backup", false},
	Importing:      {"importing", CodeUnavailable, "the slot belongs to an unfinished 'slotkv import live'", false},
	Fenced:         {"fenced", CodeUnavailable, "the shard has fenced the request", false},
	EarlierRefusal: {"earlier_refusal", CodeUnavailable, "an earlier command of the connection on the same slot was refused", false},
	WatchActive: {
		"watch_active", CodeUnavailable, "the slot is not served here, and a redirect would drop the connection's WATCH", false,
	},
	Disconnected:   {"disconnected", CodeUnavailable, "a node forwards no command of a closed connection", false},
	LeadershipLost: {"leadership_lost", CodeUnavailable, "the leader lost its quorum", false},
	NoAnswer:       {"no_answer", CodeUnavailable, "the slot's leader did not answer", false},
	Interrupted:    {"interrupted", CodeUnavailable, "the command was interrupted", false},
	Timeout:        {"timeout", CodeUnavailable, "the request's deadline passed", false},
	OutOfSequence:  {"out_of_sequence", CodeTryAgain, "the write does not follow the slot's last one", false},
	ClocksDisagree: {
		"clocks_disagree", CodeUnavailable, "the clocks of the shard's replicas disagree, so it accepts no relative TTL, ONCE or TIME", false,
	},
}

func (c Cause) getDefinition() *causeDefinition {
	if int(c) >= len(causeDefinitions) {
		c = Unspecified
	}
	return &causeDefinitions[c]
}

// String returns a name for logs and metric labels.
func (c Cause) String() string { return c.getDefinition().name }
