package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func newHealthyRoute() *SnapshotRoute {
	return &SnapshotRoute{EstimatedBytes: 1 << 30, Leader: "leader", Followers: []Follower{
		{Address: "first", IsVoter: true, IsActive: true}, {Address: "second", IsVoter: true, IsActive: true},
	}}
}

func TestChainOmitsOneEndOfAFailedLink(t *testing.T) {
	now := time.Unix(1, 0)
	for unreachable, expected := range map[string][]string{
		"first": {"second", "leader"}, "second": {"first", "leader"}, "leader": {"first", "leader"}, "": nil,
	} {
		route := newHealthyRoute()
		full := route.ChooseChain(now)
		require.Equal(t, []string{"first", "second", "leader"}, full)
		route.HandleFailure(now, 0, full, unreachable)
		require.Equal(t, expected, route.ChooseChain(now), unreachable)
		require.Equal(t, full, route.ChooseChain(now.Add(max(firstExclusionDuration, firstInlineDuration))))
	}
}

func TestRepeatedFailuresOmitAFollowerForLonger(t *testing.T) {
	route, now := newHealthyRoute(), time.Unix(1, 0)
	for _, duration := range []time.Duration{firstExclusionDuration, 2 * firstExclusionDuration, 4 * firstExclusionDuration} {
		route.HandleFailure(now, 0, route.ChooseChain(now), "first")
		now = now.Add(duration)
		require.NotContains(t, route.ChooseChain(now.Add(-1)), "first")
		require.Contains(t, route.ChooseChain(now), "first")
	}
}

func TestTablesAvoidAnyOneFailedLink(t *testing.T) {
	now, replicas := time.Unix(1, 0), []string{"first", "second", "leader"}
	for _, from := range append([]string{"sender"}, replicas...) {
		for _, to := range replicas {
			for firstPath := range pathCount {
				route := newHealthyRoute()
				route.SecondarySender = "secondary"
				failureCount := 0
				for attempt := range 2 * pathCount {
					chain, path := route.ChooseChain(now), (firstPath+attempt)%route.GetPathLimit()
					require.NotNil(t, chain, "the link from %s to %s has stopped the tables", from, to)
					for _, order := range path.ListChains(chain) {
						if index := slices.Index(order, to); index >= 0 && append([]string{"sender"}, order...)[index] == from {
							route.HandleFailure(now, path, chain, to)
							failureCount++
						}
					}
				}
				require.LessOrEqual(t, failureCount, 1, "the link from %s to %s", from, to)
			}
		}
	}
}

func TestChunksReplaceTables(t *testing.T) {
	now := time.Unix(1, 0)
	for name, change := range map[string]func(*SnapshotRoute){
		"small snapshot":   func(r *SnapshotRoute) { r.EstimatedBytes = MinStagedBytes - 1 },
		"low import limit": func(r *SnapshotRoute) { r.Limit.BytesPerSecond = 10 << 20 },
		"unknown replicas": func(r *SnapshotRoute) { r.Leader, r.Followers = "", nil },
		"no majority": func(r *SnapshotRoute) {
			r.Followers[0].IsActive = false
			r.HandleFailure(now, 0, r.ChooseChain(now), "leader")
		},
	} {
		route := newHealthyRoute()
		change(route)
		require.Nil(t, route.ChooseChain(now), name)
	}
}

func TestSenderRotatesOverCurrentReplicas(t *testing.T) {
	followers := append(newHealthyRoute().Followers, Follower{Address: "down"}, Follower{Address: "behind", IsActive: true, Lag: maxSenderLag + 1})
	var senders []string
	for attempt := range 4 {
		senders = append(senders, ChooseSender(followers, nil, &api.MigrationSpec{ID: 3}, attempt, MinStagedBytes))
	}
	require.Equal(t, []string{"second", "first", "", "second"}, senders)
	require.Equal(t, "first", ChooseSender(followers, nil, &api.MigrationSpec{ID: 4}, 0, MinStagedBytes))
	require.Empty(t, ChooseSender(followers, nil, &api.MigrationSpec{ID: 4}, 0, MinStagedBytes-1))
}

func TestConcurrentSnapshotsComeFromTheLeastBusyFollower(t *testing.T) {
	transferCounts := map[string]int{}
	var senders []string
	for range 4 {
		sender := ChooseSender(newHealthyRoute().Followers, transferCounts, &api.MigrationSpec{ID: 2}, 0, MinStagedBytes)
		senders = append(senders, sender)
		transferCounts[sender]++
	}
	require.Equal(t, []string{"first", "second", "first", "second"}, senders)
}

// A table may take longer than every timeout, but tables that never commit must end the export.
func TestArrivingTablesCountAsProgressUpToALimit(t *testing.T) {
	w := newWorld(t, 1)
	w.writeKey(0, 0)
	w.isStagingStuck = true
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	const stepCount = 100
	for range stepCount {
		w.stagedBytes += maxUncommittedBytes / stepCount
		w.runFor(time.Second)
	}
	require.Equal(t, api.MigrationSnapshotting, migration.State)
	require.Equal(t, 1, w.shards[0].leader.exports[migration.ID].snapshotID, "the transfer was replaced")
	for range 40 {
		w.stagedBytes += maxUncommittedBytes / stepCount
		w.runFor(time.Second)
	}
	require.Equal(t, api.MigrationFailed, migration.State)
}

func TestOnlyAnIdleCurrentFollowerIsTheSecondarySender(t *testing.T) {
	followers := append([]Follower{{Address: "down"}, {Address: "behind", IsActive: true, Lag: maxSenderLag + 1}}, newHealthyRoute().Followers...)
	require.Equal(t, "second", ChooseSecondarySender(followers, map[string]int{"first": 1}, &api.MigrationSpec{}, 0, minSecondarySenderBytes))
	require.Empty(t, ChooseSecondarySender(followers, map[string]int{"first": 1, "second": 1}, &api.MigrationSpec{}, 0, minSecondarySenderBytes))
	require.Empty(t, ChooseSecondarySender(followers, map[string]int{"first": 1}, &api.MigrationSpec{}, 1, minSecondarySenderBytes))
	require.Empty(t, ChooseSecondarySender(followers, map[string]int{"first": 1}, &api.MigrationSpec{}, 0, minSecondarySenderBytes-1))
}

func TestDegradedFollowerSendsNothingAndStagesOnlyForAMajority(t *testing.T) {
	route, now := newHealthyRoute(), time.Unix(1, 0)
	route.Followers[0].IsDegraded = true
	for attempt := range 3 {
		require.NotEqual(t, "first", ChooseSender(route.Followers, nil, &api.MigrationSpec{ID: 0}, attempt, MinStagedBytes))
	}
	require.Empty(t, ChooseSecondarySender(route.Followers, map[string]int{"second": 1}, &api.MigrationSpec{}, 0, minSecondarySenderBytes))
	require.Equal(t, []string{"second", "leader"}, route.ChooseChain(now))
	route.Followers[1].IsActive = false
	require.Equal(t, []string{"first", "leader"}, route.ChooseChain(now))
}

func TestUrgentSnapshotsShareOneSender(t *testing.T) {
	followers, transferCounts := newHealthyRoute().Followers, map[string]int{}
	for id := range api.Epoch(4) {
		spec := &api.MigrationSpec{ID: id, IsUrgent: true}
		transferCounts[ChooseSender(followers, transferCounts, spec, 0, minSecondarySenderBytes)]++
		require.Empty(t, ChooseSecondarySender(followers, transferCounts, spec, 0, minSecondarySenderBytes))
	}
	require.Len(t, transferCounts, 1)
	require.NotContains(t, transferCounts, "", "the leader sends")
}
