package replica

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const admissionTimeout = 3 * time.Second

// errNotAdmitted makes Raft ask for the snapshot again, at a later index.
var errNotAdmitted = errors.New("the recipient does not admit the snapshot yet")

// SnapshotGate limits the snapshots that one machine receives at a time.
type SnapshotGate interface {
	// Admit reports whether a snapshot may start within the next seconds. A refused caller repeats the call. The group has
	// activeVoterCount active voters beside the recipient, and the lowest count goes first.
	Admit(ctx context.Context, activeVoterCount int) bool
	// BeginSnapshot counts a snapshot, admitted or not, until the call of end.
	BeginSnapshot() (end func())
}

type admissionRequest struct {
	ActiveVoterCount int `json:"active_voter_count"`
	// HasQuorum is false if the group commits nothing until the snapshot is installed.
	HasQuorum bool `json:"has_quorum"`
}

type admissionAnswer struct {
	IsAdmitted bool `json:"is_admitted"`
	// InstalledIndex is that of a snapshot that no leader has been told of this way, or 0.
	InstalledIndex uint64 `json:"installed_index,omitzero"`
}

func getAdmissionMethod(group string) transport.Method[admissionRequest, admissionAnswer] {
	return transport.Method[admissionRequest, admissionAnswer](formatName(group, "admit-snapshot"))
}

// requestAdmission reports whether recipient needs a snapshot, and admits it. It needs none once it has installed that of an
// earlier leader, which this one's log continues.
func (r *Replica) requestAdmission(ctx context.Context, recipient core.Member) (isNeeded bool, _ error) {
	request := queryNode(r, func() admissionRequest {
		return admissionRequest{r.node.CountActiveVotersWithout(recipient.ID), r.node.HasQuorumWithout(recipient.ID)}
	})
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	answer, err := getAdmissionMethod(r.config.Group).Call(ctx, r.config.Endpoint, recipient.Address, request)
	switch base, _ := r.log.GetBounds(); {
	case answer.IsAdmitted, transport.HasCode(err, transport.CodeUnavailable): // Release 0.6.0 lacks the method.
		return true, nil
	case err != nil || answer.InstalledIndex >= max(base.Index, 1):
		return false, err
	}
	return false, errNotAdmitted
}

func (r *Replica) serveAdmission(ctx context.Context, request admissionRequest) (admissionAnswer, error) {
	if r.acceptedSnapshotCount.Load() > 0 {
		return admissionAnswer{}, nil
	} else if index := r.installedIndex.Swap(0); index != 0 {
		return admissionAnswer{InstalledIndex: index}, nil
	}
	gate := r.config.SnapshotGate
	return admissionAnswer{IsAdmitted: gate == nil || !request.HasQuorum || gate.Admit(ctx, request.ActiveVoterCount)}, nil
}

// countSnapshot counts an incoming snapshot until the call of end.
func (r *Replica) countSnapshot() (end func()) {
	r.acceptedSnapshotCount.Add(1)
	endAtGate := func() {}
	if r.config.SnapshotGate != nil {
		endAtGate = r.config.SnapshotGate.BeginSnapshot()
	}
	return func() {
		endAtGate()
		r.acceptedSnapshotCount.Add(-1)
	}
}
