package shardservice

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/fairshare"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// routerReportDelay gathers the reports of all routers of a node into one call to the controllers.
const routerReportDelay = time.Second

// routerReports holds the reports that have not been passed on. pending is nil while there are none.
type routerReports struct {
	mutex      sync.Mutex
	pending    map[wire.RouterID]api.RouterReport
	byReporter fairshare.Table[wire.RouterID]
}

// addRouterReport takes the payload of a ping, and ignores an invalid one.
func (s *Service) addRouterReport(c *call) {
	var report api.RouterReport
	id, encoded := c.stream.routerID, c.request.Payload
	if len(encoded) == 0 || json.Unmarshal(encoded, &report) != nil {
		return
	}
	report.ID, report.Reporter = id.String(), cmp.Or(c.user, auth.DefaultUserName)+"@"+clientconn.FormatHost(c.GetRemoteAddress())
	r := &s.routerReports
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !report.IsValid() {
		return
	}
	if len(r.pending) >= api.MaxRouterCount {
		evicted, isFair := r.byReporter.FindEvictable(report.Reporter)
		if !isFair {
			return
		}
		delete(r.pending, evicted)
		r.byReporter.Remove(evicted)
	}
	r.byReporter.Add(report.Reporter, id)
	if r.pending == nil {
		r.pending = map[wire.RouterID]api.RouterReport{}
		time.AfterFunc(routerReportDelay, func() { s.config.ReportRouters(r.takeReports()) })
	}
	r.pending[id] = report
}

func (r *routerReports) takeReports() []api.RouterReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reports := slices.Collect(maps.Values(r.pending))
	r.pending, r.byReporter = nil, fairshare.Table[wire.RouterID]{}
	return reports
}

func (c *call) answerPing() {
	service := c.stream.service
	service.addRouterReport(c)
	detail := strings.TrimSpace(c.role.String() + " " + service.config.Host.GetLibrary(c.user))
	c.finish(&wire.Reply{Detail: []byte(detail), ClientTimeout: service.config.Host.GetClientTimeout(c.user)})
}
