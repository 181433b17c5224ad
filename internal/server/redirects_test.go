package server

import (
	"slices"
	"strings"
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
		// A turn ends after a few of these replies, so the connection always has unparsed input.
		const readCount = 600
		value := strings.Repeat("x", 8000)
		client.requireExchange("SET {c}k "+value, "+OK")
		client.send(append([]string{"SET {b}k 1"}, slices.Repeat([]string{"GET {c}k"}, readCount)...)...)
		client.requireReplies(formatMoved(slotOfB, s.findLeader().address))
		leader.Release(slot.NewSet(slotOfB))
		for range 2 * readCount {
			client.requireReplies("$8000 " + value)
			client.send("GET {c}k")
		}
		client.send("SET {b}k 1")
		client.requireReplies(append(slices.Repeat([]string{"$8000 " + value}, readCount), "+OK")...)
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
