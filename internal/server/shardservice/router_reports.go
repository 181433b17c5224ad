package shardservice

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// routerReportDelay gathers the reports of all routers of a node into one call to the controllers.
const routerReportDelay = time.Second

// routerReports holds the reports that have not been passed on. pending is nil while there are none.
type routerReports struct {
	mutex   sync.Mutex
	pending map[wire.RouterID]api.RouterReport
}

// addRouterReport takes the payload of a ping, and ignores an invalid one.
func (s *Service) addRouterReport(id wire.RouterID, encoded []byte) {
	var report api.RouterReport
	if len(encoded) == 0 || json.Unmarshal(encoded, &report) != nil {
		return
	}
	report.ID = id.String()
	r := &s.routerReports
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !report.IsValid() || len(r.pending) >= api.MaxRouterCount {
		return
	}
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
	r.pending = nil
	return reports
}
