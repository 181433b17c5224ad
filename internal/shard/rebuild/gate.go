package rebuild

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// MaxSnapshotsPerMachine keeps a machine's link busy while one snapshot is being installed. More would only all end later.
	MaxSnapshotsPerMachine = 2
	// A refused snapshot keeps its position for waitTimeout, and an admitted one must begin within startTimeout.
	waitTimeout, startTimeout = 2 * time.Second, 5 * time.Second
	// A neighbor that is silent for neighborTimeout counts as idle.
	neighborTimeout = 500 * time.Millisecond

	getGateState = transport.Method[struct{}, gateState]("rebuild.gate_state")
)

// gateState is what a node tells the others of its machine.
type gateState struct {
	Address string `json:"address"`
	// IsActive covers a snapshot from just before its admission to its end.
	IsActive  bool `json:"is_active,omitzero"`
	IsWaiting bool `json:"is_waiting,omitzero"`
	// ActiveVoterCount and then Address order the waiting snapshots.
	ActiveVoterCount int `json:"active_voter_count,omitzero"`
}

func (s gateState) isBefore(other gateState) bool {
	return cmp.Or(cmp.Compare(s.ActiveVoterCount, other.ActiveVoterCount), cmp.Compare(s.Address, other.Address)) < 0
}

// Gate implements replica.SnapshotGate. The nodes of a machine ask each other, so they need no coordinator and no
// shared file. It is safe for concurrent use.
type Gate struct {
	endpoint      *transport.Endpoint
	listNeighbors func() []string

	mutex                       sync.Mutex
	snapshotCount               int
	activeVoterCount            int
	waitingUntil, admittedUntil time.Time
}

// NewGate answers the neighbors until endpoint closes. listNeighbors returns the peer addresses of the machine's other nodes.
func NewGate(endpoint *transport.Endpoint, listNeighbors func() []string) *Gate {
	g := &Gate{endpoint: endpoint, listNeighbors: listNeighbors}
	getGateState.Handle(endpoint, func(context.Context, struct{}) (gateState, error) { return g.updateState(func() {}), nil })
	return g
}

func (g *Gate) updateState(update func()) gateState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update()
	now := time.Now()
	return gateState{g.endpoint.GetAddress(), g.snapshotCount > 0 || now.Before(g.admittedUntil), now.Before(g.waitingUntil), g.activeVoterCount}
}

// Admit claims its turn before it counts the active neighbors a second time, so of two concurrent callers one sees the other.
func (g *Gate) Admit(ctx context.Context, activeVoterCount int) bool {
	own := g.updateState(func() { g.waitingUntil, g.activeVoterCount = time.Now().Add(waitTimeout), activeVoterCount })
	if own.IsActive {
		return true
	} else if g.isMachineFull(ctx, func(other gateState) bool { return other.IsActive || other.IsWaiting && other.isBefore(own) }) {
		return false
	}
	g.updateState(func() { g.admittedUntil = time.Now().Add(startTimeout) })
	isFull := g.isMachineFull(ctx, func(other gateState) bool { return other.IsActive })
	if isFull {
		g.updateState(func() { g.admittedUntil = time.Time{} })
	}
	return !isFull
}

func (g *Gate) isMachineFull(ctx context.Context, isCounted func(gateState) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, neighborTimeout)
	defer cancel()
	count := 0
	for _, state := range concurrent.Collect(g.listNeighbors(), -1, func(address string) (gateState, error) {
		return getGateState.Call(ctx, g.endpoint, address, struct{}{})
	}) {
		if isCounted(*state) {
			count++
		}
	}
	return count >= MaxSnapshotsPerMachine
}

// BeginSnapshot implements replica.SnapshotGate.
func (g *Gate) BeginSnapshot() (end func()) {
	g.updateState(func() { g.snapshotCount, g.waitingUntil, g.admittedUntil = g.snapshotCount+1, time.Time{}, time.Time{} })
	return func() { g.updateState(func() { g.snapshotCount-- }) }
}
