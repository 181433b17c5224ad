package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const metadataVersion = 1

// genesis is the base of a new group's log. No replica stores that entry, so one with an empty
// log always starts from a snapshot, which also replaces whatever its state machine holds.
var genesis = raftlog.Position{Term: 1, Index: 1}

// metadata is stored in the log, so no copy of the directory can separate the two.
type metadata struct {
	Version int    `json:"version"`
	Group   string `json:"group"`
	// MemberID is zero until the replica has bootstrapped or joined.
	MemberID   uint64     `json:"member_id"`
	Membership membership `json:"membership"`
	// SupersededBy, if not zero, is a later generation. The member ID must never be used again.
	SupersededBy uint64 `json:"superseded_by,omitempty"`
	// PendingSnapshot lets Open finish a snapshot that the state machine restored before a crash.
	PendingSnapshot *snapshotDescriptor `json:"pending_snapshot,omitempty"`
}

func (m metadata) encode() []byte { return encodeJSON(m) }

func (r *Replica) makeMetadata(memberID uint64, current membership) metadata {
	return metadata{Version: metadataVersion, Group: r.config.Group, MemberID: memberID, Membership: current}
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

// saveMetadata, resetLog and setAppliedIndex run on the apply goroutine, or before that starts.
func (r *Replica) saveMetadata(updated metadata) error {
	if err := r.log.SaveMetadata(updated.encode()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.metadata = updated
	return nil
}

// resetLog requires a state machine that is at base, unless base is zero or genesis.
func (r *Replica) resetLog(base raftlog.Position, state raftlog.State, updated metadata) error {
	r.setAppliedIndex(0)
	if err := r.log.Reset(base, state, updated.encode()); err != nil {
		return err
	}
	r.setAppliedIndex(min(base.Index, r.config.StateMachine.GetAppliedIndex()))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.metadata, r.state, r.last = updated, state, base
	return nil
}

func (r *Replica) setAppliedIndex(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appliedIndex, r.applyingIndex = index, index
}

func getDamagedDirectory(directory string) string { return filepath.Clean(directory) + ".damaged" }

// openLog opens a log that continues the state machine, setting aside one that does not.
func (r *Replica) openLog() error {
	options := raftlog.Options{
		Directory: r.config.Directory, FS: r.config.FS, Logger: r.logger, Owner: r.config.Endpoint.GetIdentity(),
		MaxSegmentBytes:  min(max(r.config.CheckpointBytes/32, 16<<10), 32<<20),
		MaxRecycledBytes: r.config.CheckpointBytes,
	}
	var err error
	if r.log, err = raftlog.Open(options); err != nil {
		return err
	}
	isUsable, err := r.recoverMetadata()
	if err != nil {
		return errors.Join(err, r.log.Close())
	}
	if !isUsable {
		base, last := r.log.GetBounds()
		r.logger.Error("the Raft log does not continue the state machine; the replica will be rebuilt from its peers",
			"base_index", base.Index, "last_index", last.Index, "applied_index", r.config.StateMachine.GetAppliedIndex(),
			"moved_to", getDamagedDirectory(r.config.Directory))
		if err := errors.Join(r.log.Close(), setAside(r.config.FS, r.config.Directory)); err != nil {
			return err
		}
		if r.log, err = raftlog.Open(options); err != nil {
			return err
		}
		r.metadata = metadata{}
		r.setAppliedIndex(0)
	}
	r.state = r.log.GetState()
	_, r.last = r.log.GetBounds()
	_, statErr := r.config.FS.Stat(getDamagedDirectory(r.config.Directory))
	r.recovery.hasHistory = statErr == nil || r.config.StateMachine.GetAppliedIndex() > genesis.Index
	r.recovery.isStale = r.metadata.MemberID != 0 && r.log.GetFreshness() == raftlog.FreshnessStale
	if r.recovery.isStale {
		r.logger.Warn("the Raft log has lost acknowledged writes; the replica will rejoin as a new member", "last_index", r.last.Index)
	}
	return nil
}

// SetAside moves the log of a closed replica, if there is one, next to its directory, replacing
// the one moved before. The replica then rejoins by snapshot, and never creates a new group.
func SetAside(directory string) error { return setAside(vfs.Default, directory) }

func setAside(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.RemoveAll(getDamagedDirectory(directory)); err != nil {
		return err
	}
	return fileSystem.Rename(directory, getDamagedDirectory(directory))
}

// recoverMetadata reports whether the log continues the state machine.
func (r *Replica) recoverMetadata() (isUsable bool, err error) {
	encoded := r.log.GetMetadata()
	if encoded == nil {
		return true, nil
	}
	if r.metadata, err = decodeMetadata(encoded, r.config.Group); err != nil {
		return false, err
	}
	appliedIndex := r.config.StateMachine.GetAppliedIndex()
	base, last := r.log.GetBounds()
	if pending := r.metadata.PendingSnapshot; pending != nil && pending.Position.Index == appliedIndex && appliedIndex >= base.Index {
		// The durability marker must follow the reset, which discards the segment that it points to.
		if r.log.GetFreshness() == raftlog.FreshnessProven {
			err = r.log.StartDurabilityMarker()
		}
		if err = errors.Join(err, r.finishSnapshot()); err != nil {
			return false, err
		}
		base, last = r.log.GetBounds()
	}
	if last.Index == 0 {
		return true, nil
	}
	if appliedIndex > last.Index || appliedIndex < base.Index && base != genesis {
		return false, nil
	}
	r.setAppliedIndex(appliedIndex)
	changes, err := r.readMembershipsAfter(r.metadata.Membership.Index)
	for _, next := range changes {
		if next.Index <= max(appliedIndex, r.log.GetState().Commit) {
			r.metadata.Membership = next
		}
	}
	return true, err
}

// readMembershipsAfter returns the memberships in the log after index, committed or not.
func (r *Replica) readMembershipsAfter(index uint64) (memberships []membership, err error) {
	entries, err := r.log.Load(r.log.ListConfigurationEntries(index))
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
