package server

import (
	"testing"

	"github.com/slotkv/slotkv/internal/base/slot"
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
