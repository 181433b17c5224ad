package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/server/refusal"
)

func TestRedirectEndsOnAConnectionThatIsNeverIdle(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	for _, config := range []Config{{}, {TLS: serverTLS}} {
		s := startTestShard(t, config)
		client, leader := s.connect(), s.holdWrites(slotOfB)
		if config.TLS != nil {
			client = s.connectWithTLS(clientTLS)
		}
		// Each write ends inside a command, so the connection always has unparsed input.
		client.sendRaw("SET {b}k 1\r\nPI")
		client.requireReplies(formatMoved(slotOfB, s.findLeader().address))
		leader.Release(slot.NewSet(slotOfB))
		client.sendRaw("NG\r\nPI")
		client.requireReplies("+PONG")
		client.sendRaw("NG\r\nSET {b}k 1\r\nPI")
		client.requireReplies("+PONG", "+OK")
	}
}

func TestRedirectsOfAPipelineNameOneNodeAndStopItsForwardingForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, target := replyWriter{batch: &batch{}}, route{slot: 1, hasSlot: true}
		for _, address := range []string{"first:1", "second:1"} {
			require.Equal(t, "MOVED 1 first:1", w.recordRedirect(target, target.slot, address))
		}
		w.barriers.Advance(refusal.InputPosition{}, time.Now())
		time.Sleep(time.Hour)
		require.False(t, w.keepsOrderIfForwarded(target))
		w.barriers.MarkExecuted(target.slot)
		require.True(t, w.keepsOrderIfForwarded(target))
	})
}
