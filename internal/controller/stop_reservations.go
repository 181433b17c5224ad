package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// reserveStop is checkStop that also commits a reservation if there is no obstacle. The reservation is
// replicated, because the process that stops may be this leader.
func (l *leader) reserveStop(ctx context.Context, request api.ReserveStopRequest) (api.StopVerdict, error) {
	if request.Duration <= 0 || request.Duration > api.MaxStopReservation {
		return api.StopVerdict{}, clusterstate.Refusef("the duration of the reservation is %v, expected above 0 and at most %v", request.Duration, api.MaxStopReservation)
	}
	if l.replica.GetClusterVersion() < clusterversion.Release030 {
		return api.StopVerdict{}, clusterstate.Refusef("a stop cannot be reserved until every controller runs release 0.3.0")
	}
	l.reservationMutex.Lock()
	defer l.reservationMutex.Unlock()
	verdict, err := l.checkStop(ctx, request.StopRequest)
	if err != nil || len(verdict.Obstacles) > 0 {
		return verdict, err
	}
	selected, err := readState(l, func(state *clusterstate.State) (map[string]string, error) {
		return selectProcesses(state, l.config.Controllers, request.StopRequest)
	})
	if err != nil {
		return verdict, err
	}
	return verdict, l.commitIdempotent(ctx, clusterstate.Observe{ReservedStops: slices.Sorted(maps.Keys(selected)), ReservedUntil: time.Now().Add(request.Duration)})
}
