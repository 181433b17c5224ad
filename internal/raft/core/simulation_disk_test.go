package core

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

var errWriteFailed = errors.New("injected write failure")

// diskContent is a value: assigning it copies the disk.
type diskContent struct {
	// version identifies the last write of the log.
	version  uint64
	base     raftlog.Position
	entries  []*raftpb.Entry
	state    raftlog.State
	metadata []byte
	// checkpointIndex is the durable state of the state machine.
	checkpointIndex uint64
	// hasTornTail lasts until the next write.
	hasTornTail bool
	// resumptionCounts is replaced, never modified.
	resumptionCounts map[uint64]uint64
}

func (v *server) getResumptionCount(memberID uint64) uint64 { return v.disk.resumptionCounts[memberID] }

func (v *server) storeResumptionCount(memberID, count uint64) {
	if count > v.getResumptionCount(memberID) {
		updated := map[uint64]uint64{}
		maps.Copy(updated, v.disk.resumptionCounts)
		updated[memberID], v.disk.resumptionCounts = count, updated
	}
}

// simulatedLog implements DurableLog for one process.
type simulatedLog struct {
	*server
	freshness     raftlog.Freshness
	updatesMarker bool
}

func (v *server) openLog() *simulatedLog {
	log := &simulatedLog{server: v}
	if v.hasMarker && v.markedVersion == v.disk.version {
		log.freshness = raftlog.FreshnessProven
	} else if v.hasMarker {
		log.freshness = raftlog.FreshnessStale
	}
	return log
}

func (l *simulatedLog) GetFreshness() raftlog.Freshness { return l.freshness }
func (l *simulatedLog) HasTornTail() bool               { return l.disk.hasTornTail }
func (l *simulatedLog) GetState() raftlog.State         { return l.disk.state }
func (l *simulatedLog) GetMetadata() []byte             { return l.disk.metadata }
func (l *simulatedLog) FirstIndex() (uint64, error)     { return l.disk.base.Index + 1, nil }
func (l *simulatedLog) LastIndex() (uint64, error) {
	return l.disk.base.Index + uint64(len(l.disk.entries)), nil
}
func (l *simulatedLog) Load(entries []*raftpb.Entry) ([]*raftpb.Entry, error) { return entries, nil }

func (l *simulatedLog) GetBounds() (base, last raftlog.Position) {
	if count := len(l.disk.entries); count > 0 {
		return l.disk.base, raftlog.GetPosition(l.disk.entries[count-1])
	}
	return l.disk.base, l.disk.base
}

func (l *simulatedLog) Term(index uint64) (uint64, error) {
	switch base, last := l.GetBounds(); {
	case index < base.Index:
		return 0, raft.ErrCompacted
	case index > last.Index:
		return 0, raft.ErrUnavailable
	case index == base.Index:
		return base.Term, nil
	default:
		return l.disk.entries[index-base.Index-1].GetTerm(), nil
	}
}

func (l *simulatedLog) Contains(position raftlog.Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

// Entries treats each entry as an eighth of MaxAppendBytes, so that a follower catches up in several messages.
func (l *simulatedLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	base, last := l.GetBounds()
	if low <= base.Index {
		return nil, raft.ErrCompacted
	}
	if high > last.Index+1 {
		return nil, raft.ErrUnavailable
	}
	count := min(high-low, max(maxBytes/(MaxAppendBytes/8), 1))
	entries := l.disk.entries[low-base.Index-1:][:count]
	for len(entries) > 1 && uint64(CountDataBytes(entries)) > maxBytes {
		entries = entries[:len(entries)-1]
	}
	return slices.Clip(entries), nil
}

func (l *simulatedLog) ListConfigurationEntries(index uint64) (entries []*raftpb.Entry) {
	for _, entry := range l.disk.entries {
		if entry.GetIndex() > index && entry.GetType() != raftpb.EntryNormal {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (l *simulatedLog) StartDurabilityMarker() error {
	l.updatesMarker, l.hasMarker, l.markedVersion = true, true, l.disk.version
	return nil
}

func (l *simulatedLog) KeepIncarnation(incarnation uint64) uint64 {
	l.keptIncarnation = cmp.Or(l.keptIncarnation, incarnation)
	return l.keptIncarnation
}

func (l *simulatedLog) DeleteIncarnation() error {
	l.keptIncarnation = 0
	return nil
}

// write stores updated atomically. A write that fails may have been stored or not.
func (l *simulatedLog) write(updated diskContent) (err error) {
	if l.writesUntilFailure--; l.writesUntilFailure == 0 {
		if err = errWriteFailed; l.simulation.drawChance(50) {
			return err
		}
	}
	l.simulation.eventCount++
	l.previousDisk = l.disk
	l.disk, l.disk.version, l.disk.hasTornTail = updated, l.simulation.eventCount, false
	if l.updatesMarker {
		l.markedVersion = l.disk.version
	}
	return err
}

func (l *simulatedLog) Append(state raftlog.State, entries []*raftpb.Entry) error {
	updated := l.disk
	updated.state, updated.entries = state, slices.Clone(updated.entries)
	for _, entry := range entries {
		offset := int(entry.GetIndex()) - int(updated.base.Index) - 1
		if offset < 0 || offset > len(updated.entries) {
			panic(fmt.Sprintf("cannot append entry %d to %d entries after %d", entry.GetIndex(), len(updated.entries), updated.base.Index))
		}
		updated.entries = append(updated.entries[:offset], entry)
	}
	return l.write(updated)
}

func (l *simulatedLog) SaveMetadata(metadata []byte) error {
	updated := l.disk
	updated.metadata = metadata
	return l.write(updated)
}

func (l *simulatedLog) Reset(base raftlog.Position, state raftlog.State, metadata []byte) error {
	return l.write(diskContent{base: base, state: state, metadata: metadata, checkpointIndex: l.disk.checkpointIndex, resumptionCounts: l.disk.resumptionCounts})
}

func (l *simulatedLog) truncate(index uint64) {
	if base, last := l.GetBounds(); index > base.Index && index <= last.Index {
		count := index - base.Index
		l.disk.base, l.disk.entries = raftlog.GetPosition(l.disk.entries[count-1]), l.disk.entries[count:]
		l.disk.state.Commit = max(l.disk.state.Commit, index)
	}
}

// simulatedMachine needs only its index, because checkApplied compares every entry.
type simulatedMachine struct{ index uint64 }

func (m *simulatedMachine) GetAppliedIndex() uint64 { return m.index }

func (m *simulatedMachine) Apply(index uint64, _ []byte) any {
	if m.index++; index != m.index {
		panic(fmt.Sprintf("applied index %d, expected %d", index, m.index))
	}
	return index
}
