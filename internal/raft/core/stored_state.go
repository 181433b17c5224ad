package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const metadataVersion = 1

// ErrLogDiscontinuous means that the log does not continue the state machine, and must be replaced by an empty one.
var ErrLogDiscontinuous = errors.New("the Raft log does not continue the state machine")

// genesis is the base of a new group's log. No replica stores that entry, so one with an empty
// log always starts from a snapshot, which also replaces whatever its state machine holds.
var genesis = raftlog.Position{Term: 1, Index: GenesisIndex}

// GenesisIndex is the index of genesis, at which the state machine is empty.
const GenesisIndex = 1

// unknownTornTailBound is metadata.TornTailBound until the other voters have reported their positions.
var unknownTornTailBound = raftlog.Position{Term: math.MaxUint64, Index: math.MaxUint64}

// DurableLog adds the methods of raftlog.Log that wait for I/O. Only functions that run outside of
// any step receive one.
type DurableLog interface {
	Log
	GetMetadata() []byte
	GetFreshness() raftlog.Freshness
	HasTornTail() bool
	ListConfigurationEntries(index uint64) []*raftpb.Entry
	Load(entries []*raftpb.Entry) ([]*raftpb.Entry, error)
	Append(state raftlog.State, entries []*raftpb.Entry) error
	SaveMetadata(metadata []byte) error
	Reset(base raftlog.Position, state raftlog.State, metadata []byte) error
	StartDurabilityMarker() error
	KeepIncarnation(incarnation uint64) uint64
	DeleteIncarnation() error
}

// Machine is the part of replica.StateMachine that those functions use.
type Machine interface {
	GetAppliedIndex() uint64
	Apply(index uint64, data []byte) any
}

// metadata is stored in the log, so no copy of the directory can separate the two.
type metadata struct {
	Version int    `json:"version"`
	Group   string `json:"group"`
	// MemberID is zero until the replica has bootstrapped or joined.
	MemberID   uint64     `json:"member_id"`
	Membership Membership `json:"membership"`
	// SupersededBy, if not zero, is a later generation. The member ID must never be used again.
	SupersededBy uint64 `json:"superseded_by,omitempty"`
	// ResumptionCount grows whenever MemberID resumes without a durability marker.
	ResumptionCount uint64 `json:"resumption_count,omitempty"`
	// TornTailBound is the last position that a torn tail may have held. The log counts as torn until it has reached it.
	TornTailBound raftlog.Position `json:"torn_tail_bound,omitzero"`
	// CleanStop is removed before Raft starts.
	CleanStop *CleanStop `json:"clean_stop,omitempty"`
	// PendingSnapshot lets LoadStoredState finish a snapshot that the state machine restored before a crash.
	PendingSnapshot *SnapshotDescriptor `json:"pending_snapshot,omitempty"`
}

func (m metadata) encode() []byte { return encodeJSON(m) }

func (n *Node) makeMetadata(memberID uint64, current Membership) metadata {
	return metadata{Version: metadataVersion, Group: n.config.Group, MemberID: memberID, Membership: current}
}

func decodeMetadata(encoded []byte, group string) (decoded metadata, err error) {
	switch err := json.Unmarshal(encoded, &decoded); {
	case err != nil:
		return decoded, fmt.Errorf("decode the metadata: %w", err)
	case decoded.Version != metadataVersion:
		return decoded, fmt.Errorf("unsupported metadata version %d, expected %d", decoded.Version, metadataVersion)
	case decoded.Group != group:
		return decoded, fmt.Errorf("the directory belongs to group %q, not %q", decoded.Group, group)
	}
	return decoded, decoded.Membership.validate()
}

// DecodeGroupID implements raftlog.Options.DecodeGroupID.
func DecodeGroupID(encoded []byte) uint64 {
	var decoded metadata
	_ = json.Unmarshal(encoded, &decoded) // LoadStoredState reports invalid metadata.
	return decoded.Membership.GroupID
}

// StoredState is what a process finds on its disk.
type StoredState struct {
	// HasHistory keeps a replica that has lost its log from creating a new group. The caller sets it if
	// it has evidence of an earlier log.
	HasHistory bool

	metadata     metadata
	appliedIndex uint64
	isLogOnly    bool
	freshness    raftlog.Freshness
	hasTornTail  bool
}

// CheckAddress fails if the stored member has another address. A copy that ran elsewhere would share its vote.
func (s StoredState) CheckAddress(address string) error {
	if own := s.metadata.Membership.findMember(s.metadata.MemberID); own != nil && own.Address != address {
		return fmt.Errorf("the directory belongs to the replica with peer address %s, not %s", own.Address, address)
	}
	return nil
}

// LoadStoredState reads the state of a replica of group. Its error may be ErrLogDiscontinuous.
// needsSnapshot means that an empty state machine must not replay the log, even if that is complete.
func LoadStoredState(log DurableLog, machine Machine, group string, needsSnapshot bool) (StoredState, error) {
	d := &disk{log: log, machine: machine}
	err := d.loadMetadata(group, needsSnapshot)
	_, last := log.GetBounds()
	hasTornTail := last.IsBefore(d.metadata.TornTailBound)
	return StoredState{machine.GetAppliedIndex() > genesis.Index, d.metadata, d.appliedIndex, d.isLogOnly, log.GetFreshness(), hasTornTail}, err
}

// recordTornTail precedes all other writes, because any write gives the log an intact end.
func (d *disk) recordTornTail() error {
	if !d.log.HasTornTail() {
		return nil
	}
	d.metadata.TornTailBound = unknownTornTailBound
	return d.saveMetadata(d.metadata)
}

func (d *disk) loadMetadata(group string, needsSnapshot bool) (err error) {
	encoded := d.log.GetMetadata()
	if encoded == nil {
		return nil
	}
	if d.metadata, err = decodeMetadata(encoded, group); err != nil {
		return err
	}
	if err := d.recordTornTail(); err != nil {
		return err
	}
	appliedIndex := d.machine.GetAppliedIndex()
	base, last := d.log.GetBounds()
	// Beside an empty log, the state machine may be that of an earlier generation, with other content at the same index.
	if pending := d.metadata.PendingSnapshot; pending != nil && pending.Position.Index == appliedIndex && appliedIndex >= base.Index && last.Index != 0 {
		// The durability marker must follow the reset, which discards the segment that it points to.
		if d.log.GetFreshness() == raftlog.FreshnessProven {
			err = d.log.StartDurabilityMarker()
		}
		if err = errors.Join(err, d.finishSnapshot()); err != nil {
			return err
		}
		base, last = d.log.GetBounds()
	}
	if last.Index == 0 {
		return nil
	}
	discontinuity := fmt.Errorf("%w: base index %d, last index %d, applied index %d", ErrLogDiscontinuous, base.Index, last.Index, appliedIndex)
	if appliedIndex > last.Index {
		return discontinuity
	}
	d.appliedIndex, d.isLogOnly = appliedIndex, appliedIndex < base.Index && (base != genesis || needsSnapshot)
	if d.isLogOnly {
		// Truncation stops at the stored commit index, so only damage leaves a later base, which may be uncommitted.
		if commitIndex := d.log.GetState().Commit; base.Index > commitIndex {
			return fmt.Errorf("%w, commit index %d", discontinuity, commitIndex)
		}
		d.appliedIndex = base.Index
	}
	changes, err := readMembershipsAfter(d.log, d.metadata.Membership.Index)
	for _, next := range changes {
		if next.Index <= max(d.appliedIndex, d.log.GetState().Commit) {
			d.metadata.Membership = next
		}
	}
	if err == nil && d.isLogOnly && d.metadata.Membership.Version < clusterversion.Release030 {
		return discontinuity // An older leader would send no snapshot.
	}
	return err
}

// readMembershipsAfter returns the memberships in the log after index, committed or not.
func readMembershipsAfter(log DurableLog, index uint64) (memberships []Membership, err error) {
	entries, err := log.Load(log.ListConfigurationEntries(index))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		_, next, err := decodeMembershipEntry(entry)
		if err != nil {
			return nil, err
		}
		memberships = append(memberships, next)
	}
	return memberships, nil
}
