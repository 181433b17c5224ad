package simulation

import (
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const spoolEvent = "spooling entries on the recipient of a snapshot"

func init() {
	registerFeature(feature{
		name: "spool",
		profiles: map[string]func(*settings){"rebuild": func(s *settings) {
			s.faults = []fault{damageFaults[0], simulator.Choose(faults...)}
			s.faultInterval, s.breakpointShare, s.networkLatency = time.Second, 0, 5*time.Millisecond
		}},
		thresholds: map[string]map[string]string{"raft/replica": {
			"spoolStartDivisor": "2048", "spoolTargetDivisor": "4096", "spooledAppendBytes": "512", "spoolSegmentBytes": "2 << 10",
			"maxSnapshotPause": "100 * time.Millisecond",
		}},
		requiredEvents: []string{spoolEvent},
		mutants: []mutant{
			{"a spool is never replayed", "rebuild", outage, []edit{{"raft/core/spooled_append.go", "\tn.receiveMessage(message)\n", ""}}},
		},
	})
}
