package degradation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallRiseOfCPUUsageExplainsDelaysOnlyIfAPeerIsLateToo(t *testing.T) {
	const baselineMicros = 40_000
	for _, test := range []struct {
		cpuMicros, peerLatenessMicros int64
		expected                      Fault
	}{
		{baselineMicros * 11 / 10, margins[SlowCPU], NoFault},
		{baselineMicros * 11 / 10, 0, SlowCPU},
		{baselineMicros * 9 / 10, margins[SlowCPU], SlowCPU},
	} {
		d := detector{leaderBaseline: baseline{Usage{CPUMicros: baselineMicros}, baselineWindowCount}}
		w := window{
			levels: Levels{SlowCPU: 10 * margins[SlowCPU]}, peers: []Ping{{Levels: Levels{SlowCPU: test.peerLatenessMicros}}, {}},
			usage: Usage{CPUMicros: test.cpuMicros}, isLeader: true, hasRequestBacklog: true,
		}
		for range degradedScore {
			d.addWindow(&w)
		}
		require.Equal(t, test.expected, d.fault, "%+v", test)
	}
}
