package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// EventKind classifies an Event.
type EventKind string

// The event kinds. EventMembership covers repairs, and EventProcess starts and stops.
const (
	EventElection   EventKind = "election"
	EventMigration  EventKind = "migration"
	EventPlan       EventKind = "plan"
	EventMembership EventKind = "membership"
	EventProcess    EventKind = "process"
	EventOperator   EventKind = "operator"
	EventOutage     EventKind = "outage"
)

// EventKinds lists every EventKind.
var EventKinds = []EventKind{EventElection, EventMigration, EventPlan, EventMembership, EventProcess, EventOperator, EventOutage}

// Event is an entry of the cluster's history. Message names nodes by their client addresses.
type Event struct {
	// Time is when the controller's leader learned of the event, by its clock.
	Time    time.Time `json:"time"`
	Kind    EventKind `json:"kind"`
	Shards  []ShardID `json:"shards,omitempty"`
	Message string    `json:"message"`
}

// EventsRequest selects events; the zero value selects all that are recorded.
type EventsRequest struct {
	MaxAge time.Duration `json:"max_age_nanos,omitempty"`
	Kinds  []EventKind   `json:"kinds,omitempty"`
	Shard  *ShardID      `json:"shard,omitempty"`
	// Limit keeps only that many of the newest selected events.
	Limit int `json:"limit,omitempty"`
}

// OperatorAction is a request of an operator that can change the cluster.
type OperatorAction struct {
	// ID makes a repeated report take effect once.
	ID            string `json:"id"`
	User          string `json:"user"`
	ClientAddress string `json:"client_address"`
	// Node is the client address of the node that received the request.
	Node    string `json:"node"`
	Request string `json:"request"`
	// Operation, if set, is the part of Request that many requests of one command share. The node reports it as their Request.
	Operation string `json:"-"`
	// Error is empty unless the request is known to have failed.
	Error string `json:"error,omitempty"`
}

// Methods of the controller's leader.
const (
	// ListEvents returns the oldest event first.
	ListEvents   = transport.Method[EventsRequest, []Event]("cluster.events")
	ReportAction = transport.Method[OperatorAction, Empty]("cluster.report_action")
	// ReportBackup sets ClusterStatus.LastBackupAt to the current time.
	ReportBackup = transport.Method[Empty, Empty]("cluster.report_backup")
)
