package degradation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzMonitorAcceptsAnyDecodedPing(f *testing.F) {
	f.Add(Ping{SentAt: time.Second, Levels: unknownLevels, Segments: SegmentCounts{-200, 3}, Fault: SlowLink, RequestsSync: true}.Encode(false))
	f.Add(Ping{LinkReport: LinkReport{Offset: -time.Hour, Delay: -1, HasOffset: true, Complains: true}}.Encode(true))
	f.Add(Ping{Fault: faultCount}.Encode(true))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ping, isValid := DecodePing(encoded)
		if !isValid {
			return
		}
		decoded, _ := DecodePing(ping.Encode(true))
		require.Equal(t, ping, decoded)
		monitor, peers := Monitor{}, []*Peer{{}, {}}
		monitor.StartSampling(0, Usage{}, peers)
		for _, peer := range peers {
			monitor.RecordPing(peer, ping, 0)
			monitor.RecordAnswer(peer, ping, 0)
			require.NotPanics(t, func() { _ = peer.GetFault().String() })
		}
		monitor.AddSample(Sample{Now: time.Second, Peers: peers, MeasureUsage: func() Usage { return Usage{} }})
		require.Equal(t, NoFault, monitor.GetFault())
	})
}
