package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzHeartbeatMessageRestoresTheHeartbeat(f *testing.F) {
	const leader = `{"peer_address":"a","disk_free_bytes":1,"replica":{"term":2,"applied_index":3,"leadership":{"load":{"stored_bytes":4}}}}`
	f.Add(leader, `{"peer_address":"a","map_version":9,"replica":{"term":2,"applied_index":7,"leadership":{"load":{"cpu_cores":1}}}}`)
	f.Add(leader, `{"peer_address":"a","replica":{"term":2}}`)
	f.Add(`{}`, leader)
	f.Fuzz(func(t *testing.T, encodedPrevious, encodedCurrent string) {
		var previous, unchanged, current Heartbeat
		if json.Unmarshal([]byte(encodedPrevious), &previous) != nil || json.Unmarshal([]byte(encodedCurrent), &current) != nil {
			return
		}
		if message := NewHeartbeatMessage(previous, current); message.Delta != nil {
			require.Equal(t, current, message.Delta.ApplyTo(previous))
		} else {
			require.Equal(t, &current, message.Heartbeat)
		}
		require.NoError(t, json.Unmarshal([]byte(encodedPrevious), &unchanged))
		require.Equal(t, unchanged, previous, "the controller's readers share the previous heartbeat")
	})
}
