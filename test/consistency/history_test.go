//go:build extended

package consistency

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A model is the sequential specification of an object.
const (
	sequenceModel = "sequence" // only grows, so its final content orders all operations
	registerModel = "register"
	leaseModel    = "lease" // a register whose values expire after leaseTTL
	queueModel    = "queue"

	leaseTTL = 300 * time.Millisecond
)

// The actions. A write carries operation.Value.
const (
	appendAction      = "append"
	countAction       = "count"
	listAction        = "list"    // Elements, in order
	membersAction     = "members" // Elements, in any order
	getAction         = "get"
	setAction         = "set"
	swapAction        = "swap"
	setIfAbsentAction = "set-if-absent"
	getDeleteAction   = "get-delete"
	pushAction        = "push"
	popAction         = "pop"
)

// The outcomes, as docs/clients.md defines them.
const (
	okOutcome         = "ok"
	rejectedOutcome   = "rejected" // redirected, refused or rolled back
	unknownOutcome    = "unknown"
	unexpectedOutcome = "unexpected"
)

// operation is one request to one node. Call and Return count from the start of the history.
type operation struct {
	Object, Model, Action string
	Slot                  slot.ID
	Key                   string `json:",omitempty"` // set on the last read of each key
	Value                 string `json:",omitempty"`
	Token                 string `json:",omitempty"` // the ONCE token, shared by retries
	PipelineID            string `json:",omitempty"`
	WatchedCount          *int   `json:",omitempty"` // the length that was read under WATCH

	Node         string
	Shard        int
	IsOnFollower bool `json:",omitempty"` // as far as the client knew
	Call, Return time.Duration
	Outcome      string
	Error        string   `json:",omitempty"`
	Observed     string   `json:",omitempty"` // empty for nil
	Counts       []int    `json:",omitempty"` // the length of a sequence, once for each key that mirrors it
	Elements     []string `json:",omitempty"`
}

func (o operation) String() string {
	return fmt.Sprintf("[%s %s value=%q at %s (shard %d) %v..%v %s %q observed=%q counts=%v]",
		o.Action, o.Object, o.Value, o.Node, o.Shard, o.Call, o.Return, o.Outcome, o.Error, o.Observed, o.Counts)
}

// migrationRecord is what an operator saw of a migration.
type migrationRecord struct {
	ID                  uint64
	Slots               slot.Set
	Source, Destination int
	Created, Ended      time.Duration // Ended is when a terminal state was first seen
	TerminalStates      []string      // every distinct one that was reported
	IsCancelConfirmed   bool
}

// shardListing is the result of a full SCAN and of DBSIZE after the clients have stopped.
type shardListing struct {
	Keys     []string
	KeyCount int
}

type history struct {
	Operations    []operation // in the order of sending, for each client
	Migrations    []migrationRecord
	InitialOwners map[slot.ID]int
	Listings      []shardListing // by shard
}

func (h *history) sortMigrations() {
	slices.SortFunc(h.Migrations, func(a, b migrationRecord) int { return cmp.Compare(a.ID, b.ID) })
}

// violations collects the messages of one check.
type violations []string

func (v *violations) addf(format string, args ...any) { *v = append(*v, fmt.Sprintf(format, args...)) }

// groupOperations groups operations by the result of getKey, and omits those for which it is empty.
func groupOperations(operations []operation, getKey func(operation) string) map[string][]operation {
	groups := map[string][]operation{}
	for _, o := range operations {
		if key := getKey(o); key != "" {
			groups[key] = append(groups[key], o)
		}
	}
	return groups
}

// groupByObject returns the operations of each object that has the given model.
func (h *history) groupByObject(model string) map[string][]operation {
	return groupOperations(h.Operations, func(o operation) string {
		if o.Model != model {
			return ""
		}
		return o.Object
	})
}
