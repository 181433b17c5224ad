package outage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// minUnavailableTime separates a lost majority from an election.
const minUnavailableTime = 3 * time.Second

// unavailableText ends the event with which a period begins.
const unavailableText = "its slots count as unavailable"

// Availability records the times in which shards had no serving leader. Its zero value is ready for use.
type Availability struct {
	periods map[api.ShardID]*unavailablePeriod
}

type unavailablePeriod struct {
	startedAt   time.Time
	isAnnounced bool
	// term is the shard's at the start, or 0 if an earlier leader saw it.
	term uint64
}

// NewAvailability continues the periods that earlier leaders have left open in history.
func NewAvailability(history []api.Event) Availability {
	periods := map[api.ShardID]*unavailablePeriod{}
	for _, event := range history {
		switch {
		case event.Kind != api.EventOutage || len(event.Shards) != 1:
		case strings.HasSuffix(event.Message, unavailableText):
			periods[event.Shards[0]] = &unavailablePeriod{startedAt: event.Time.Add(-minUnavailableTime), isAnnounced: true}
		default:
			delete(periods, event.Shards[0])
		}
	}
	return Availability{periods}
}

// BeginPeriod records that a shard has not been serving since startedAt, unless it has a period already. It follows NewAvailability.
func (a *Availability) BeginPeriod(id api.ShardID, startedAt time.Time) {
	if a.periods[id] == nil {
		a.periods[id] = &unavailablePeriod{startedAt: startedAt}
	}
}

// IsUnavailable reports whether the shard was not serving at the last RecordShards.
func (a *Availability) IsUnavailable(id api.ShardID) bool { return a.periods[id] != nil }

// RecordShards takes each shard that is not serving, with the time at which it was last known to. getTerm returns 0 for a removed one.
// It returns the events of the periods that have begun or ended.
func (a *Availability) RecordShards(
	lastReportTimes map[api.ShardID]time.Time, getTerm func(api.ShardID) uint64, now time.Time,
) (events []api.Event) {
	addEvent := func(id api.ShardID, format string, period *unavailablePeriod) {
		message := fmt.Sprintf(format, id, now.Sub(period.startedAt).Round(time.Second))
		events = append(events, api.Event{Kind: api.EventOutage, Shards: []api.ShardID{id}, Message: message})
	}
	previous := a.periods
	a.periods = map[api.ShardID]*unavailablePeriod{}
	for _, id := range slices.Sorted(maps.Keys(lastReportTimes)) {
		period := previous[id]
		if period == nil {
			period = &unavailablePeriod{startedAt: lastReportTimes[id], term: getTerm(id)}
		}
		a.periods[id] = period
		if !period.isAnnounced && now.Sub(period.startedAt) >= minUnavailableTime {
			period.isAnnounced = true
			addEvent(id, "shard %d has reported no serving leader for %v, so "+unavailableText, period)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(previous)) {
		switch period := previous[id]; {
		case a.periods[id] != nil || !period.isAnnounced && now.Sub(period.startedAt) < minUnavailableTime || getTerm(id) == 0:
		case getTerm(id) == period.term:
			addEvent(id, "shard %d reports again after about %v in the same term, so it may have served throughout", period)
		default:
			addEvent(id, "the slots of shard %d are available again after about %v", period)
		}
	}
	return events
}
