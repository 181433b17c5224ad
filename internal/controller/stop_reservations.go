package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/health"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// processStartDelay is the time that a silent process gets to finish its start, so that its next restart can end a reservation.
const processStartDelay = 500 * time.Millisecond

// reserveStop is checkStop that also commits a reservation if there is no obstacle. The reservation is
// replicated, because the process that stops may be this leader.
func (s *stopCoordinator) reserveStop(ctx context.Context, request api.ReserveStopRequest) (api.StopVerdict, error) {
	if request.Duration <= 0 || request.Duration > api.MaxStopReservation {
		return api.StopVerdict{}, clusterstate.Refusef("the duration of the reservation is %v, expected above 0 and at most %v", request.Duration, api.MaxStopReservation)
	}
	// A new leader learns of the standbys from their next announcements.
	if len(request.Machines) > 0 {
		if err := clock.Sleep(ctx, announcementInterval+heartbeatMargin-time.Since(s.startedAt)); err != nil {
			return api.StopVerdict{}, err
		}
	}
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	verdict, err := s.findStopObstacles(ctx, request)
	if err != nil || len(verdict.Obstacles) > 0 {
		return verdict, err
	}
	controllers, standbys := listMemberAddresses(s.replica.GetStatus()), s.group.listStandbys()
	selected, err := readState(s, func(state *clusterstate.State) (map[string]string, error) {
		return selectProcesses(state, controllers, standbys, request.StopRequest)
	})
	if err != nil {
		return verdict, err
	}
	addresses := slices.Sorted(maps.Keys(selected))
	answers := health.AskMembers(ctx, s.config.Endpoint, addresses, api.HealthRequest{})
	if len(answers) < len(addresses) && clock.Sleep(ctx, processStartDelay) == nil {
		answers = health.AskMembers(ctx, s.config.Endpoint, addresses, api.HealthRequest{})
		if verdict, err = s.findStopObstacles(ctx, request); err != nil || len(verdict.Obstacles) > 0 {
			return verdict, err
		}
	}
	grants, now := map[string]clusterstate.StopGrant{}, time.Now()
	for _, address := range addresses {
		grant := clusterstate.StopGrant{HolderID: request.HolderID, Duration: request.Duration}
		if answer := answers[address]; answer != nil {
			grant.RunningProcess = answer.Process.ProcessIdentity
		}
		grants[address], s.stopGrantedAt[address] = grant, now
	}
	return verdict, s.commitIdempotent(ctx, clusterstate.Observe{GrantedStops: grants})
}

// expireStopReservations uses only this leader's monotonic clock, so an inherited reservation starts its duration again.
func (s *stopCoordinator) expireStopReservations(ctx context.Context) error {
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	var expired []string
	s.machine.read(func(state *clusterstate.State) {
		for address, reservation := range state.StopReservations {
			if grant := reservation.Grant; grant != nil && time.Since(cmp.Or(s.stopGrantedAt[address], s.startedAt)) >= grant.Duration {
				expired = append(expired, address)
			}
		}
	})
	if len(expired) == 0 {
		return nil
	}
	return s.commitIdempotent(ctx, clusterstate.Observe{ExpiredStops: expired})
}
