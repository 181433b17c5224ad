package clusterstate

import (
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxEventCount events of each kind hold a rolling restart of 240 shards, or a night's plan.
	maxEventCount = 2000
	// Up to evictionBatchSize new events share one pass over the history.
	evictionBatchSize = 100
	// maxEventBytes bounds a message that quotes a request or an error.
	maxEventBytes = 500
	// maxActionIDCount bounds the reports of operators' actions that a repeat can find again.
	maxActionIDCount = 64
	maxListedRanges  = 4
)

// History explains the state to an operator. No command's result depends on it, so it may differ
// between replicas that applied the log with different releases.
type History struct {
	// Events are in the order of the log.
	Events       []api.Event           `json:"events,omitempty"`
	Controllers  map[string]Controller `json:"controllers,omitempty"`
	ActionIDs    []string              `json:"action_ids,omitempty"`
	LastBackupAt time.Time             `json:"last_backup_at,omitzero"`
	// StopReservations is keyed by peer address.
	StopReservations map[string]StopReservation `json:"stop_reservations,omitempty"`

	// pendingEvents collects the events of the command being applied.
	pendingEvents []api.Event
}

// Controller is an observation of a controller. A zero ProcessIdentity or LeaderTerm says nothing.
type Controller struct {
	Address string `json:"address"`
	api.ProcessIdentity
	Machine    string `json:"machine,omitempty"`
	Zone       string `json:"zone,omitempty"`
	IsDown     bool   `json:"is_down,omitempty"`
	LeaderTerm uint64 `json:"leader_term,omitempty"`
}

func (h *History) recordEvent(kind api.EventKind, shards []api.ShardID, format string, arguments ...any) {
	message := fmt.Sprintf("%.*s", maxEventBytes, fmt.Sprintf(format, arguments...))
	h.pendingEvents = append(h.pendingEvents, api.Event{Kind: kind, Shards: shards, Message: message})
}

// takeEvents ends a command.
func (h *History) takeEvents(now time.Time) (events []api.Event) {
	events, h.pendingEvents = h.pendingEvents, nil
	for index := range events {
		events[index].Time = now
	}
	previousCount := len(h.Events)
	h.Events = append(h.Events, events...)
	if len(h.Events)/evictionBatchSize > previousCount/evictionBatchSize {
		h.evictEvents()
	}
	return events
}

// evictEvents keeps the newest maxEventCount events of each kind, so that one kind cannot displace the others.
func (h *History) evictEvents() {
	counts := map[api.EventKind]int{}
	for _, event := range h.Events {
		counts[event.Kind]++
	}
	h.Events = slices.DeleteFunc(h.Events, func(event api.Event) bool {
		counts[event.Kind]--
		return counts[event.Kind] >= maxEventCount
	})
}

func isNewProcess(known, observed api.ProcessIdentity) bool {
	return !observed.StartedAt.IsZero() && !observed.StartedAt.Equal(known.StartedAt)
}

// hasOtherLabels is also true for a known process, because a leader of release 0.4.0 records it without labels.
func hasOtherLabels(known, observed Controller) bool {
	return !observed.StartedAt.IsZero() && (observed.Machine != known.Machine || observed.Zone != known.Zone)
}

// IsNewObservation reports whether observed would change the history.
func (h *History) IsNewObservation(observed Controller) bool {
	known := h.Controllers[observed.Address]
	return isNewProcess(known.ProcessIdentity, observed.ProcessIdentity) || observed.IsDown != known.IsDown || observed.LeaderTerm > known.LeaderTerm ||
		hasOtherLabels(known, observed)
}

func (h *History) observeController(observed Controller) {
	known := h.Controllers[observed.Address]
	if hasOtherLabels(known, observed) {
		known.Machine, known.Zone = observed.Machine, observed.Zone
	}
	switch {
	case isNewProcess(known.ProcessIdentity, observed.ProcessIdentity):
		known.ProcessIdentity = observed.ProcessIdentity
		h.recordEvent(api.EventProcess, nil, "controller %s started with version %s", observed.Address, observed.Version)
	case observed.IsDown && !known.IsDown:
		h.recordEvent(api.EventProcess, nil, "controller %s is down", observed.Address)
	case !observed.IsDown && known.IsDown:
		h.recordEvent(api.EventProcess, nil, "controller %s answers again", observed.Address)
	}
	if observed.LeaderTerm > known.LeaderTerm {
		known.LeaderTerm = observed.LeaderTerm
		h.recordEvent(api.EventElection, nil, "%s leads the controllers in term %d", observed.Address, observed.LeaderTerm)
	}
	if known.Address, known.IsDown = observed.Address, observed.IsDown; h.Controllers == nil {
		h.Controllers = map[string]Controller{}
	}
	h.Controllers[observed.Address] = known
}

func (h *History) recordAction(action api.OperatorAction) {
	if slices.Contains(h.ActionIDs, action.ID) {
		return
	}
	h.ActionIDs = keepLast(append(h.ActionIDs, action.ID), maxActionIDCount)
	outcome := ""
	if action.Error != "" {
		outcome = ", which failed: " + action.Error
	}
	h.recordEvent(api.EventOperator, nil, "user %s at %s sent %s to %s%s", action.User, action.ClientAddress, action.Request, action.Node, outcome)
}

// NameNode returns the address that the status shows for a peer address.
func (s *State) NameNode(peerAddress string) string {
	if node := s.Nodes[peerAddress]; node != nil {
		return node.ClientAddress
	}
	return peerAddress
}

func (s *State) nameNodes(peerAddresses []string) (names []string) {
	for _, address := range peerAddresses {
		names = append(names, s.NameNode(address))
	}
	return names
}

func (s *State) recordNodeEvent(node *Node, change string) {
	if node.Shard == nil {
		s.recordEvent(api.EventProcess, nil, "node %s %s", node.ClientAddress, change)
	} else {
		s.recordEvent(api.EventProcess, []api.ShardID{*node.Shard}, "node %s of shard %d %s", node.ClientAddress, *node.Shard, change)
	}
}

func (h *History) recordMigrationEvent(spec api.MigrationSpec, change string) {
	h.recordEvent(api.EventMigration, []api.ShardID{spec.Source, spec.Destination}, "migration %d of %s from shard %d to shard %d %s",
		spec.ID, summarizeSlots(spec.Slots), spec.Source, spec.Destination, change)
}

func summarizeSlots(slots slot.Set) string {
	if rangeCount := len(slots.ListRanges()); rangeCount > maxListedRanges {
		return fmt.Sprintf("%d slots in %d ranges", slots.Len(), rangeCount)
	}
	return "slots " + slots.String()
}

func describeOutcome(migration api.Migration) string {
	duration := migration.UpdatedAt.Sub(migration.CreatedAt).Round(time.Millisecond)
	if migration.State != api.MigrationSucceeded {
		return fmt.Sprintf("ended as %s after %v: %s", migration.State, duration, migration.Message)
	}
	return fmt.Sprintf("succeeded after %v, and held writes for %v", duration, time.Duration(migration.Progress.PauseMicros)*time.Microsecond)
}

func (h *History) recordPlanState(plan *api.Plan) {
	if plan.Message == "" || plan.State.IsActive() {
		h.recordEvent(api.EventPlan, nil, "plan %d is %s", plan.ID, plan.State)
	} else {
		h.recordEvent(api.EventPlan, nil, "plan %d is %s: %s", plan.ID, plan.State, plan.Message)
	}
}
