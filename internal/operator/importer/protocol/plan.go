// Package protocol has the state machines of a live import, without I/O or a clock: the Plan of the whole import,
// the FollowerState and Comparison of each Assignment, and the steps of Finish. docs/design/import.md describes them.
package protocol

import (
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// Phase is the durable state of the import as a whole.
type Phase string

const (
	// PhaseFencing lasts until every slot has a fence. Nothing is written before.
	PhaseFencing Phase = "fencing"
	// PhaseFollowing is the only phase in which several importers run.
	PhaseFollowing Phase = "following"
	// PhaseReleasing and PhaseReleasingUncompared start before the first slot is released, and explain released slots
	// to a later run. Neither replaces the comparison of a slot that is still fenced.
	PhaseReleasing           Phase = "releasing"
	PhaseReleasingUncompared Phase = "releasing-uncompared"
	PhaseFinished            Phase = "finished"
)

// Event changes the Phase.
type Event string

const (
	// EventFenced means that every slot has the fence with the latest epoch, so no delayed request can release it.
	EventFenced           Event = "fenced"
	EventCompared         Event = "compared"
	EventComparisonWaived Event = "comparison-waived"
	EventReleased         Event = "released"
)

var nextPhases = map[Phase]map[Event]Phase{
	PhaseFencing:             {EventFenced: PhaseFollowing},
	PhaseFollowing:           {EventFenced: PhaseFollowing, EventCompared: PhaseReleasing, EventComparisonWaived: PhaseReleasingUncompared},
	PhaseReleasing:           {EventFenced: PhaseFollowing, EventCompared: PhaseReleasing, EventComparisonWaived: PhaseReleasingUncompared, EventReleased: PhaseFinished},
	PhaseReleasingUncompared: {EventFenced: PhaseFollowing, EventComparisonWaived: PhaseReleasingUncompared, EventReleased: PhaseFinished},
}

// Plan is the durable state that all importers of one import share.
type Plan struct {
	Phase         Phase  `json:"phase"`
	DestinationID string `json:"destination_id"`
	// ImportID names the fences and has the latest epoch.
	ImportID keyspace.ImportID `json:"import_id"`
	// IsSourceCluster and OmitsReadCounts describe the source for a release, which cannot ask it.
	IsSourceCluster bool `json:"is_source_cluster,omitempty"`
	OmitsReadCounts bool `json:"omits_read_counts,omitempty"`
	// Assignments are disjoint. LastAssignmentID is 0 until the first exists.
	Assignments      []Assignment `json:"assignments"`
	LastAssignmentID int          `json:"last_assignment_id"`
	// MovedSlots are those that the source has started to move between its shards since they were assigned.
	MovedSlots slot.Set `json:"moved_slots,omitzero"`
	// LibraryNames are the function libraries that a run may have loaded into the destination before its release.
	LibraryNames []string `json:"library_names,omitempty"`
}

// ApplyEvent fails if the phase has no transition for event.
func (p *Plan) ApplyEvent(event Event) error {
	next, exists := nextPhases[p.Phase][event]
	if !exists {
		return fmt.Errorf("the import is in phase %q, which does not permit event %q", p.Phase, event)
	}
	p.Phase = next
	return nil
}

// Command is what one run is asked to do.
type Command struct {
	// Finishes compares and releases. Releases does so without a source, and so without a comparison.
	Finishes, Releases bool
	// Restarts discards all assignments.
	Restarts bool
}

// IsExclusive reports whether all other importers must hand over their assignments first.
func (c Command) IsExclusive() bool { return c.Finishes || c.Releases || c.Restarts }

// Fences describes the slots of the destination.
type Fences struct {
	// Own and Released are fenced and released by this import. Any includes the fences of others.
	Own, Released, Any slot.Set
	WithKeys           slot.Set
}

func (f *Fences) listUnfenced() slot.Set {
	return slot.NewFullSet().Subtract(f.Own).Subtract(f.Released)
}

// ErrEnded is the refusal of an import that is in PhaseFinished.
var ErrEnded = errors.New("the import has passed its comparison or was released, and has ended; another import needs an empty --dir")

// Admit fails unless command may run. It reports whether the run must start by fencing all slots that are not
// released, with a new epoch, after which it calls Admit again and applies EventFenced if none is released.
func (p *Plan) Admit(command Command, fences *Fences) (needsFences bool, err error) {
	unfenced := fences.listUnfenced()
	mayCompleteRelease := command.Releases || p.Phase == PhaseReleasing && command.Finishes && !command.Restarts
	switch foreign, withKeys := fences.Any.Intersect(unfenced), fences.WithKeys.Intersect(unfenced); {
	case p.Phase == PhaseFinished:
		err = ErrEnded
	case !foreign.IsEmpty():
		err = fmt.Errorf("%d slots are fenced by a restore, or by an import with another --dir, which 'slotkv import abandon' deletes", foreign.Len())
	case !fences.Released.IsEmpty() && !mayCompleteRelease:
		err = fmt.Errorf("%d slots of the import have been released; repeating the command that did so releases any others", fences.Released.Len())
	case !unfenced.IsEmpty() && p.Phase != PhaseFencing && !command.Restarts:
		err = fmt.Errorf("%d slots of the import have been flushed or abandoned; start again with an empty --dir", unfenced.Len())
	case !withKeys.IsEmpty():
		err = fmt.Errorf("a live import requires an empty cluster, but %d slots have keys", withKeys.Len())
	}
	return p.Phase != PhaseFollowing || !unfenced.IsEmpty(), err
}

// PrepareFences selects the ID of the new fences. newImportID replaces that of an abandoned import, which has used its last epoch.
func (p *Plan) PrepareFences(fences *Fences, newImportID keyspace.ImportID) {
	if fences.listUnfenced().Len() == slot.Count {
		p.ImportID = newImportID
	}
	p.ImportID++
}
