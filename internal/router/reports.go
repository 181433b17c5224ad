package router

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/base/buildinfo"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// finalReportTimeout bounds the delay of an exit.
const finalReportTimeout = 200 * time.Millisecond

// sendReports describes the router to the controllers, through any node, until Close. Nothing depends on their delivery.
func (r *Router) sendReports(address string, listWarnings func() []string) {
	host, _ := os.Hostname() // The report then has none.
	report := api.RouterReport{Host: host, Address: address, Zone: r.config.Shards.Zone, Version: buildinfo.Version}
	sendReport := func(ctx context.Context) {
		encoded, err := json.Marshal(report)
		if err == nil {
			r.shards.SendReport(ctx, encoded)
		}
	}
	for r.lifetime.Err() == nil {
		start, commandCount, errorCount := time.Now(), r.counters.commands.Load(), r.counters.sumErrors()
		report.ConnectionCount, report.IsReplaced = r.countConnections(), r.successor.Load() != nil
		report.SetWarnings(listWarnings())
		sendReport(r.lifetime)
		report.IsFinal = clock.Sleep(r.lifetime, api.RouterReportInterval) != nil
		seconds := time.Since(start).Seconds()
		report.CommandsPerSecond = float64(r.counters.commands.Load()-commandCount) / seconds
		report.ErrorsPerSecond = float64(r.counters.sumErrors()-errorCount) / seconds
	}
	ctx, cancel := context.WithTimeout(context.Background(), finalReportTimeout)
	defer cancel()
	sendReport(ctx)
}

func (c *counters) sumErrors() int64 { return c.refusals.Load() + c.unknownOutcomes.Load() }
