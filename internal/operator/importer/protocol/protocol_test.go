package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestPlanAdmitsOnlyCommandsThatFitTheFences(t *testing.T) {
	all, first := slot.NewFullSet(), slot.NewSet(0)
	fenced, partlyReleased := Fences{Own: all, Any: all, WithKeys: all}, Fences{Own: all.Subtract(first), Released: first}
	for _, test := range []struct {
		phase           Phase
		command         Command
		fences          Fences
		needsFences     bool
		expectedMessage string
	}{
		{phase: PhaseFencing, needsFences: true},
		{phase: PhaseFencing, fences: Fences{WithKeys: first}, expectedMessage: "requires an empty cluster"},
		{phase: PhaseFencing, fences: Fences{Any: first}, expectedMessage: "another --dir"},
		{phase: PhaseFollowing, fences: fenced},
		{phase: PhaseFollowing, fences: Fences{Own: all.Subtract(first)}, expectedMessage: "flushed or abandoned"},
		{phase: PhaseFollowing, command: Command{Restarts: true}, needsFences: true},
		{phase: PhaseFollowing, command: Command{Finishes: true}, fences: partlyReleased, expectedMessage: "have been released"},
		{phase: PhaseReleasing, fences: fenced, needsFences: true},
		{phase: PhaseReleasing, fences: partlyReleased, expectedMessage: "have been released"},
		{phase: PhaseReleasing, command: Command{Finishes: true}, fences: partlyReleased, needsFences: true},
		{phase: PhaseReleasing, command: Command{Finishes: true, Restarts: true}, fences: partlyReleased, expectedMessage: "have been released"},
		{phase: PhaseReleasingUncompared, command: Command{Finishes: true}, fences: partlyReleased, expectedMessage: "have been released"},
		{phase: PhaseReleasingUncompared, command: Command{Releases: true}, fences: partlyReleased, needsFences: true},
		{phase: PhaseFinished, command: Command{Releases: true}, expectedMessage: "has ended"},
	} {
		needsFences, err := (&Plan{Phase: test.phase}).Admit(test.command, &test.fences)
		if test.expectedMessage != "" {
			require.ErrorContains(t, err, test.expectedMessage, test.phase, test.command)
		} else {
			require.NoError(t, err, test.phase, test.command)
			require.Equal(t, test.needsFences, needsFences, test.phase, test.command)
		}
	}
}

func TestPlanIsFinishedOnlyAfterAComparisonOrItsWaiver(t *testing.T) {
	plan := Plan{Phase: PhaseFencing}
	require.Error(t, plan.ApplyEvent(EventCompared))
	require.NoError(t, plan.ApplyEvent(EventFenced))
	require.Error(t, plan.ApplyEvent(EventReleased))
	require.NoError(t, plan.ApplyEvent(EventCompared))
	require.NoError(t, plan.ApplyEvent(EventReleased))
	require.Error(t, plan.ApplyEvent(EventFenced))
}

func TestOnlyAFinalRoundComparesAKnownDifferenceAgain(t *testing.T) {
	c, scope := Comparison{MaxPendingBytes: 1 << 10}, Scope{Key: []byte("key"), IsWhole: true}
	c.EndScan(c.StartScan(&FollowerState{Phase: Streaming}))
	c.RecordWrites(scope)
	c.EndRound(c.StartRound(false), []Difference{{Scope: scope}})
	require.Equal(t, Round{Confirmed: []Difference{{Scope: scope}}, scanID: c.scanID}, c.StartRound(false))
	require.Equal(t, Round{scanID: c.scanID}, c.StartRound(false))
	require.Equal(t, []Scope{scope}, c.StartRound(true).Scopes)
}
