package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/fairshare"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// routerExpiry allows for two lost reports.
const routerExpiry = 3*api.RouterReportInterval + 5*time.Second

// routerRegistry holds the latest report of each router. It is not replicated, so a new leader lists them after their next one.
type routerRegistry struct {
	mutex      sync.Mutex
	byID       map[string]receivedRouterReport
	byReporter fairshare.Table[string]
	prunedAt   time.Time
}

type receivedRouterReport struct {
	api.RouterReport
	firstReceivedAt, receivedAt time.Time
}

// routerLocation is shared by successive processes of a router.
type routerLocation struct{ reporter, host, address string }

func (r receivedRouterReport) getLocation() routerLocation {
	return routerLocation{r.Reporter, r.Host, r.Address}
}

func (l *leader) recordRouters(_ context.Context, reports []api.RouterReport) (api.Empty, error) {
	r, now := &l.routers, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired(now)
	for _, report := range reports {
		// The ID authorizes the router's fences. Its hash is the run_id of the router's INFO.
		report.ID = topology.DeriveNodeID(report.ID)
		if report.IsFinal {
			r.removeRouter(report.ID)
		} else if report.IsValid() && r.admitRouter(&report) {
			r.byID[report.ID] = receivedRouterReport{report, cmp.Or(r.byID[report.ID].firstReceivedAt, now), now}
		}
	}
	return api.Empty{}, nil
}

// admitRouter keeps one reporter from filling the registry.
func (r *routerRegistry) admitRouter(report *api.RouterReport) (isAdmitted bool) {
	if _, isKnown := r.byID[report.ID]; !isKnown && len(r.byID) >= api.MaxRouterCount {
		evicted, isFair := r.byReporter.FindEvictable(report.Reporter)
		if !isFair {
			return false
		}
		r.removeRouter(evicted)
	}
	r.byReporter.Add(report.Reporter, report.ID)
	return true
}

func (r *routerRegistry) removeRouter(id string) {
	delete(r.byID, id)
	r.byReporter.Remove(id)
}

func (r *routerRegistry) removeExpired(now time.Time) {
	if r.byID == nil {
		r.byID = map[string]receivedRouterReport{}
	}
	if now.Sub(r.prunedAt) >= time.Second {
		r.prunedAt = now
		for id, report := range r.byID {
			if now.Sub(report.receivedAt) > routerExpiry {
				r.removeRouter(id)
			}
		}
	}
}

// listRouters returns those with the most errors first, and then the busiest. It omits a process that has not reported since
// another appeared in its location, unless it has announced that successor.
func (r *routerRegistry) listRouters(now time.Time) (routers []api.RouterReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired(now)
	lastStartTimes := map[routerLocation]time.Time{}
	for _, report := range r.byID {
		if location := report.getLocation(); report.firstReceivedAt.After(lastStartTimes[location]) {
			lastStartTimes[location] = report.firstReceivedAt
		}
	}
	for _, report := range r.byID {
		if report.IsReplaced || !report.receivedAt.Before(lastStartTimes[report.getLocation()]) {
			routers = append(routers, report.RouterReport)
		}
	}
	slices.SortFunc(routers, func(a, b api.RouterReport) int {
		return cmp.Or(cmp.Compare(b.ErrorsPerSecond, a.ErrorsPerSecond), cmp.Compare(b.CommandsPerSecond, a.CommandsPerSecond), cmp.Compare(a.ID, b.ID))
	})
	return routers
}

// addRouterWarning adds at most one, because any user can send reports.
func (r *routerRegistry) addRouterWarning(w *warningList, now time.Time) {
	routers := slices.DeleteFunc(r.listRouters(now), func(router api.RouterReport) bool { return router.Warning == "" })
	if len(routers) == 0 {
		return
	}
	first, others := slices.MinFunc(routers, func(a, b api.RouterReport) int { return cmp.Compare(a.ID, b.ID) }), ""
	if len(routers) > 1 {
		others = fmt.Sprintf(" ('slotkv status --json' has the warnings of %d more routers)", len(routers)-1)
	}
	w.addVarying("routers", "on router %s of %s%s, %s%s", first.Address, first.Host, first.FormatReporter(), first.Warning, others)
}
