package core

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// Transition changes the identity or the log of a node while it takes no part in Raft. The host calls
//
//  1. BeginTransition, when no ApplyBatch, restore or other transition is in progress,
//  2. Write, outside of any step, once IsAppending is false,
//  3. FinishTransition.
//
// A crash between any two writes leaves a state that LoadStoredState accepts.
type Transition struct {
	// isValid, if set, reports whether the reason for the transition still holds.
	isValid func() bool
	write   func(d *disk) error
	// finish, if set, runs in the step of FinishTransition.
	finish func()
	disk   disk
	// storeIndex is the applied index of the state machine after Write.
	storeIndex uint64
}

// disk is the durable state during a transition, and afterwards its result.
type disk struct {
	log          DurableLog
	machine      Machine
	metadata     metadata
	appliedIndex uint64
	isLogOnly    bool
	// isDiverged and voteFloor start as those of recoveryState.
	isDiverged bool
	voteFloor  raftlog.Position
	startsRaft bool
}

// BeginTransition leaves Raft. It returns false if t is obsolete.
func (n *Node) BeginTransition(t *Transition) bool {
	if n.isClosed || t.isValid != nil && !t.isValid() {
		return false
	}
	n.stopRaft()
	t.disk = disk{
		metadata: n.metadata, appliedIndex: n.applier.appliedIndex, isLogOnly: n.applier.isLogOnly,
		isDiverged: n.recovery.isDiverged, voteFloor: n.recovery.voteFloor,
	}
	return true
}

// Write makes the transition durable. After an error the node must be closed.
func (t *Transition) Write(log DurableLog, machine Machine) error {
	t.disk.log, t.disk.machine = log, machine
	err := t.write(&t.disk)
	t.storeIndex = machine.GetAppliedIndex()
	return err
}

// FinishTransition adopts the written state, and joins Raft if t allows it.
func (n *Node) FinishTransition(t *Transition) error {
	if n.isClosed {
		return nil
	}
	d := &t.disk
	n.metadata, n.state, n.recovery.storeIndex = d.metadata, n.log.GetState(), t.storeIndex
	_, n.last = n.log.GetBounds()
	n.applier.appliedIndex, n.applier.applyingIndex, n.applier.isLogOnly = d.appliedIndex, d.appliedIndex, d.isLogOnly
	if t.finish != nil {
		t.finish()
	}
	if !d.startsRaft {
		return nil
	}
	return n.startRaft(d.voteFloor)
}

func (d *disk) saveMetadata(updated metadata) error {
	d.metadata = updated
	return d.log.SaveMetadata(updated.encode())
}

// resetLog requires a state machine that is at base, unless base is zero or genesis.
func (d *disk) resetLog(base raftlog.Position, state raftlog.State, updated metadata) error {
	d.metadata, d.appliedIndex = updated, min(base.Index, d.machine.GetAppliedIndex())
	return d.log.Reset(base, state, updated.encode())
}

// startProven is for a log that holds everything that its member ID has acknowledged.
func (d *disk) startProven() error {
	if err := d.log.StartDurabilityMarker(); err != nil {
		return err
	}
	return d.startWithVoteFloor(raftlog.Position{})
}

func (d *disk) startWithVoteFloor(voteFloor raftlog.Position) error {
	if base, _ := d.log.GetBounds(); d.appliedIndex == 0 && base == genesis {
		d.machine.Apply(genesis.Index, nil)
		d.appliedIndex = genesis.Index
	}
	d.startsRaft, d.voteFloor, d.metadata.CleanStop = true, voteFloor, nil
	if !bytes.Equal(d.log.GetMetadata(), d.metadata.encode()) {
		// The membership is from a peer or from an entry that the apply will skip and the log will discard.
		if err := d.saveMetadata(d.metadata); err != nil {
			return err
		}
	}
	return d.log.DeleteIncarnation()
}
