package replicatest

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/raft/replica"
)

// ListMachine is a state machine that appends the data of each entry to a list. Only its last
// checkpoint survives Node.Kill. Apply returns the length of the list.
type ListMachine struct {
	mutex               sync.Mutex
	current, checkpoint listState
	leaderTerm          *replica.LeaderTerm
	leaderAddress       string
	restoreCount        int
}

type listState struct {
	index  uint64
	values []string
}

func (s listState) GetIndex() uint64 { return s.index }
func (s listState) Close()           {}

func (s listState) WriteTo(w io.Writer) (int64, error) {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(s.values); err != nil {
		return 0, err
	}
	return buffer.WriteTo(w)
}

func readField[T any](m *ListMachine, field *T) T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return *field
}

// GetValues returns the list, which is read-only.
func (m *ListMachine) GetValues() []string { return slices.Clip(readField(m, &m.current).values) }

// GetLeaderAddress returns the last leader observed.
func (m *ListMachine) GetLeaderAddress() string { return readField(m, &m.leaderAddress) }

// GetRestoreCount counts the snapshots restored.
func (m *ListMachine) GetRestoreCount() int { return readField(m, &m.restoreCount) }

// GetLeaderTerm returns the running leader term, or nil.
func (m *ListMachine) GetLeaderTerm() *replica.LeaderTerm {
	if leaderTerm := readField(m, &m.leaderTerm); leaderTerm != nil && leaderTerm.Context().Err() == nil {
		return leaderTerm
	}
	return nil
}

// CloneCheckpoint returns the machine that a restart would recover.
func (m *ListMachine) CloneCheckpoint() *ListMachine {
	state := readField(m, &m.checkpoint)
	state.values = slices.Clip(state.values)
	return &ListMachine{current: state, checkpoint: state}
}

// GetAppliedIndex implements replica.StateMachine.
func (m *ListMachine) GetAppliedIndex() uint64 { return readField(m, &m.current).index }

// GetTruncationIndex implements replica.StateMachine.
func (m *ListMachine) GetTruncationIndex() uint64 { return readField(m, &m.checkpoint).index }

// TakeSnapshot implements replica.StateMachine.
func (m *ListMachine) TakeSnapshot() (replica.Snapshot, error) { return readField(m, &m.current), nil }

// Apply implements replica.StateMachine.
func (m *ListMachine) Apply(index uint64, data []byte) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index != m.current.index+1 {
		panic(fmt.Sprintf("applied index %d after index %d", index, m.current.index))
	}
	m.current.index = index
	if len(data) > 0 {
		m.current.values = append(m.current.values, string(data))
	}
	return len(m.current.values)
}

// RequestCheckpoint implements replica.StateMachine.
func (m *ListMachine) RequestCheckpoint() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkpoint = m.current
}

// Restore implements replica.StateMachine.
func (m *ListMachine) Restore(index uint64, reader io.Reader) error {
	restored := listState{index: index}
	if err := gob.NewDecoder(reader).Decode(&restored.values); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current, m.checkpoint = restored, restored
	m.restoreCount++
	return nil
}

// StartLeaderTerm implements replica.StateMachine.
func (m *ListMachine) StartLeaderTerm(leaderTerm *replica.LeaderTerm) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderTerm = leaderTerm
}

// ObserveLeader implements replica.StateMachine.
func (m *ListMachine) ObserveLeader(peerAddress string, _ uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderAddress = peerAddress
}

// WaitForLeaderTerm returns a node, other than excluded, whose ListMachine has a confirmed leader term.
func (g *Group) WaitForLeaderTerm(excluded ...*Node) (leader *Node, leaderTerm *replica.LeaderTerm) {
	g.t.Helper()
	WaitUntil(g.t, "a leader term is confirmed", func() bool {
		leader = g.WaitForLeader(excluded...)
		leaderTerm = leader.Machine.GetLeaderTerm()
		return leaderTerm != nil && leaderTerm.ConfirmAndWait(context.Background()) == nil
	})
	return leader, leaderTerm
}
