package outage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// assessFailures has three zones of three machines of four nodes.
func assessFailures(isDown func(index int) bool) Assessment {
	nodes := make([]Node, 36)
	for index := range nodes {
		nodes[index] = Node{Machine: fmt.Sprint("m", index/4), Zone: fmt.Sprint("z", index/12), IsDown: isDown(index), HasReplica: true}
	}
	return AssessNodes(nodes)
}

func assessFirstNodes(downCount int) Assessment {
	return assessFailures(func(index int) bool { return index < downCount })
}

func TestAssessmentNamesTheLargestDomain(t *testing.T) {
	for _, test := range []struct {
		assessment    Assessment
		expected      string
		isMassFailure bool
	}{
		{assessFirstNodes(3), "[]", false},
		{assessFirstNodes(4), "[machine m0]", false},
		{assessFirstNodes(7), "[zone z0]", true},
		{assessFirstNodes(16), "[zone z0 machine m3]", true},
		{assessFailures(func(index int) bool { return index%6 == 0 }), "[]", false},
		{assessFailures(func(index int) bool { return index%4 == 0 }), "[]", true},
	} {
		require.Equal(t, test.expected, fmt.Sprint(test.assessment.Outages))
		require.Equal(t, test.isMassFailure, test.assessment.IsMassFailure, test.expected)
	}
}

func TestWorkPausesAndResumesGradually(t *testing.T) {
	const repairDelay = time.Minute
	var tracker Tracker
	var notices []string
	now := time.Unix(1e9, 0)
	require.Equal(t, Unlimited, tracker.GetRepairLimit(now, repairDelay))
	for _, downCount := range []int{4, 8, 12, 12, 12, 12, 12} {
		now = now.Add(time.Second)
		notices = append(notices, tracker.RecordAssessment(assessFirstNodes(downCount), now)...)
	}
	require.Equal(t, []string{
		"many nodes have failed together, so plans and repairs wait", "zone z0 has an outage: 12 of its 12 nodes are down",
	}, notices)
	require.Zero(t, tracker.GetMigrationLimit(now)+tracker.GetRepairLimit(now, repairDelay))

	tracker = NewTracker(assessFirstNodes(12), now)
	require.Empty(t, tracker.RecordAssessment(assessFirstNodes(12), now.Add(settlingTime)), "a new leader repeats nothing")
	require.Len(t, tracker.RecordAssessment(assessFirstNodes(1), now), 2)
	require.Zero(t, tracker.GetMigrationLimit(now.Add(recoveryTime-time.Second)))
	for elapsed, expectedLimit := range map[time.Duration]int{0: 4, 5 * time.Second: 16, 16 * time.Second: Unlimited} {
		require.Equal(t, expectedLimit, tracker.GetMigrationLimit(now.Add(recoveryTime+elapsed)))
		require.Zero(t, tracker.GetRepairLimit(now.Add(elapsed), repairDelay))
		require.Equal(t, expectedLimit, tracker.GetRepairLimit(now.Add(repairDelay+elapsed), repairDelay))
	}
}

func TestZoneWithoutReplicasPausesNothing(t *testing.T) {
	nodes := []Node{{Zone: "retired", IsDown: true}, {Zone: "retired", IsDown: true}}
	for index := range 36 {
		nodes = append(nodes, Node{Machine: fmt.Sprint(index), Zone: fmt.Sprint(index % 3), IsDown: index < 5, HasReplica: true})
	}
	require.False(t, AssessNodes(nodes).IsMassFailure)
}

func TestRepairDelayFollowsTheEndOfAnOverriddenPause(t *testing.T) {
	const repairDelay = time.Minute
	startedAt := time.Now()
	tracker, endedAt := NewTracker(Assessment{IsMassFailure: true}, startedAt), startedAt.Add(time.Hour)
	tracker.OverridePause(startedAt)
	tracker.RecordAssessment(Assessment{}, endedAt)
	require.Zero(t, tracker.GetRepairLimit(endedAt.Add(repairDelay-time.Second), repairDelay))
	require.Positive(t, tracker.GetRepairLimit(endedAt.Add(repairDelay), repairDelay))
}
