package simulation

import (
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// Every store is intact, so a comparison that rebuilds one fails its process, and with it the schedule.
func init() {
	unverifiedFault := fault{"store of an earlier release", func(i *injector, m *member) {
		m = i.chooseTarget(m)
		i.keepDown(m, func() {
			m.Process.Kill()
			i.requireNoError(os.RemoveAll(m.Name + "/store/VERIFIED"))
		})
	}}
	registerFeature(feature{
		name:   "comparison",
		faults: []fault{unverifiedFault},
		profiles: map[string]func(*settings){"comparison": func(s *settings) {
			s.faults, s.faultInterval = []fault{unverifiedFault, simulator.Choose(faults...)}, 500*time.Millisecond
		}},
	})
}
