package statuspage

import (
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	maxVisibleAlerts = 4
	maxVisibleEvents = 4
	maxListedEvents  = 50
)

// alert has a zero Onset if the beginning of its condition is unknown.
type alert struct {
	condition
	Onset api.Onset
}

// addAlerts lists the shards that do not serve first. It keeps the order of the warnings, which is by severity.
func (v *pageView) addAlerts(snapshot Snapshot) {
	var alerts, missingLoads []alert
	status := snapshot.Status
	warnings, isReady := slices.Clone(status.Warnings), status.IsReady
	removeWarning := func(text string) {
		warnings = slices.DeleteFunc(warnings, func(warning string) bool { return warning == text })
	}
	for _, shard := range status.Shards {
		isReady = isReady && shard.IsServing && shard.FencedSlots.IsEmpty()
		if !shard.IsServing {
			text := api.FormatNoLeaderWarning(shard.ID)
			removeWarning(text)
			alerts = append(alerts, alert{condition{down, fmt.Sprintf("%s, so %d slots are unavailable", text, shard.SlotCount)}, status.WarningOnsets[text]})
		} else if slices.Contains(snapshot.Load.UnreachableShards, shard.ID) {
			missingLoads = append(missingLoads, alert{condition: condition{degraded, fmt.Sprintf("shard %d did not report the load of its slots within %v", shard.ID, loadTimeout)}})
		}
	}
	if snapshot.LacksLeader {
		removeWarning(api.DirectStatusWarning)
		alerts = append(alerts, alert{condition{degraded, describeMissingLeader(status)}, api.Onset{Time: snapshot.LeaderLostAt}})
	}
	for _, text := range slices.Concat(snapshot.Problems, warnings) {
		alerts = append(alerts, alert{condition{degraded, text}, status.WarningOnsets[text]})
	}
	alerts = append(alerts, missingLoads...)
	switch {
	case len(status.Shards) == 0 && len(snapshot.Problems) > 0:
		v.Health = condition{degraded, "State unknown"}
	case !isReady:
		if v.Health = (condition{down, "Not ready"}); len(alerts) > 0 {
			alerts[0].Severity = down
		}
	case snapshot.LacksLeader && !status.HasControllerLeader():
		v.Health = condition{degraded, "Serving, without a controller leader"}
	case len(alerts) > 0:
		v.Health = condition{degraded, "Ready, with warnings"}
	default:
		v.Health = condition{healthy, "Ready"}
	}
	v.Alerts = takeFirst(alerts, maxVisibleAlerts)
	v.CollapsedAlerts = alerts[len(v.Alerts):]
}

// describeMissingLeader says what still works while this controller reaches no leader.
func describeMissingLeader(status api.ClusterStatus) string {
	switch {
	case !status.IsDirect:
		return "This controller reaches no leader of the controllers. Shards serve without one; ask a node with 'slotkv status'."
	case status.HasControllerLeader():
		return "This controller does not reach the controllers' leader, so this page comes from the nodes. Open the page of another controller."
	}
	return "The controllers have no leader. Shards still serve their data and elect leaders, but no migration, rebalancing or replica replacement starts."
}

// eventList is in descending order of time.
type eventList struct {
	Visible, Collapsed []api.Event
	OmittedCount       int
}

func selectEvents(events []api.Event, kinds ...api.EventKind) eventList {
	var selected []api.Event
	for _, event := range slices.Backward(events) {
		if slices.Contains(kinds, event.Kind) {
			selected = append(selected, event)
		}
	}
	visible, listed := takeFirst(selected, maxVisibleEvents), takeFirst(selected, maxListedEvents)
	return eventList{visible, listed[len(visible):], len(selected) - len(listed)}
}

// addEvents fills two lists, so that the many migrations of a plan do not displace a failure. It omits the
// operators' actions, because they quote requests and the page requires only the read-only role.
func (v *pageView) addEvents(events []api.Event) {
	v.ProcessEvents = selectEvents(events, api.EventProcess, api.EventElection, api.EventMembership, api.EventOutage)
	v.MigrationEvents = selectEvents(events, api.EventMigration, api.EventPlan)
}
