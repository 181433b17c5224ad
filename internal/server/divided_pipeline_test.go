package server

import (
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// These tests depend on the flow control of TCP.
func init() {
	simulator.UseRealTime(TestPausedPipelinePassesNoUndeliveredRefusal, TestPipelineAboveClientMemoryPassesNoRefusal)
}

func TestPipelineThatPausesInsideCommandsOrATransactionPassesNoRefusal(t *testing.T) {
	s := startTestShard(t, Config{})
	client, leader := s.connect(), s.holdWrites(slotOfB)
	moved := formatMoved(slotOfB, s.findLeader().address)
	client.sendRaw("INCR {b}k\r\nINCR ")
	client.requireReplies(moved)
	leader.Release(slot.NewSet(slotOfB))
	for range 5 {
		client.sendRaw("{b}k\r\nINCR ")
		client.requireReplies(moved)
	}
	client.sendRaw("{b}k\r\nMULTI\r\n")
	client.requireReplies(moved, "+OK")
	client.call("INCR {b}k")
	client.call("EXEC")
	client.requireExchange("INCR {b}k", ":1")
}

func TestPausedPipelinePassesNoUndeliveredRefusal(t *testing.T) {
	s := startTestShard(t, Config{})
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048))
		})
	}}
	node, leader := s.findLeader(), s.holdWrites(slotOfB)
	conn, err := dialer.Dial("tcp", node.address)
	require.NoError(t, err)
	client, padding := newTestClient(t, conn), strings.Repeat("x", 15_000)
	client.send("ECHO "+padding, "INCR {b}k")
	waitUntil(t, "the refusal is sent", func() bool { return node.server.counters.OutputBytes.Load() > int64(len(padding)+20) })
	leader.Release(slot.NewSet(slotOfB))
	client.send("INCR {b}k", "GET {c}k")
	s.waitForOperations(slotOfC, 1)
	moved := formatMoved(slotOfB, node.address)
	client.requireReplies("$15000 "+padding, moved, moved, "$-1")
	client.requireExchange("INCR {b}k", ":1")
}

func TestPipelineAboveClientMemoryPassesNoRefusal(t *testing.T) {
	const commandCount, valueBytes = 600, 100_003
	s := startTestShard(t, Config{ClientMemoryBytes: 16 << 20})
	client, leader := s.connect(), s.holdWrites(slotOfB)
	encoded := fmt.Sprintf("*3\r\n$3\r\nSET\r\n$4\r\n{b}k\r\n$%d\r\n%s\r\n", valueBytes, strings.Repeat("x", valueBytes))
	go func() { _, _ = io.WriteString(client.conn, strings.Repeat(encoded, commandCount)) }() // The reads report a failure.
	moved := formatMoved(slotOfB, s.findLeader().address)
	client.requireReplies(moved)
	leader.Release(slot.NewSet(slotOfB))
	for range commandCount - 1 {
		client.requireReplies(moved)
	}
	client.requireExchange("INCR {b}k", ":1")
}
