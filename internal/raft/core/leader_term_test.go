package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// The simulation accepts Unknown for any proposal, so it misses an outcome that is decided later than it could be.
func TestResolveProposals(t *testing.T) {
	var outcomes []Outcome
	var proposals []*Proposal
	for _, position := range [][2]uint64{{2, 10}, {2, 11}, {2, 12}, {4, 12}} {
		proposals = append(proposals, &Proposal{
			position: raftlog.Position{Term: position[0], Index: position[1]},
			Done:     func(outcome Outcome, _ any) { outcomes = append(outcomes, outcome) },
		})
	}
	require.Zero(t, resolveProposals(proposals, raftlog.Position{Term: 2, Index: 9}, nil))
	require.Equal(t, 1, resolveProposals(proposals, raftlog.Position{Term: 2, Index: 10}, nil))
	// An entry of term 3 drops both proposals of term 2, also the one at a later index.
	require.Equal(t, 2, resolveProposals(proposals[1:], raftlog.Position{Term: 3, Index: 11}, nil))
	for _, p := range proposals {
		p.resolve(Unknown, nil)
	}
	require.Equal(t, []Outcome{Committed, Dropped, Dropped, Unknown}, outcomes)
}
