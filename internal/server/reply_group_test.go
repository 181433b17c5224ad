package server

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestDelegatedRepliesSurviveFullSockets(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	for name, config := range map[string]Config{"plaintext": {}, "TLS": {TLS: serverTLS}} {
		t.Run(name, func(t *testing.T) {
			s := startTestShard(t, config)
			leader := s.findLeader()
			var evenSlots slot.Set
			for id := slot.ID(0); id < slot.Count/2; id += 2 {
				evenSlots.Add(id)
			}
			leader.view.ObserveOwnership(evenSlots, 1, 2)
			connect := func() *testClient {
				conn, err := net.Dial("tcp", leader.address)
				require.NoError(t, err)
				if config.TLS != nil {
					clientTLS.ServerName = "127.0.0.1"
					conn = tls.Client(conn, clientTLS)
				}
				return newTestClient(t, conn)
			}
			value, other := strings.Repeat("v", 60_000), connect()
			other.requireExchange("SET {c}k "+value, "+OK")

			// Each request is sent alone, so each reply goes to a writer until the socket is full.
			for command, expected := range map[string]string{"GET {c}k": "$60000 " + value, "CLUSTER SLOTS": other.call("CLUSTER SLOTS")} {
				slowReader, requestCount := connect(), (20<<20)/len(expected)
				for range requestCount {
					slowReader.send(command)
					other.requireExchange("EXISTS {c}k", ":1")
				}
				require.True(t, expected == other.call(command), "the reply of %s differs", command)
				for index := range requestCount {
					require.True(t, expected == slowReader.receive(), "reply %d of %s differs", index, command)
				}
			}
		})
	}
}

func TestDelegatedRepliesAreExactThroughFailovers(t *testing.T) {
	const clientCount, pipelineDepth = 4 * connectionsPerWriter, 3
	s := startTestShard(t, Config{})
	acknowledgedCounts := make([]int, clientCount)
	for range 5 {
		clients := make([]*testClient, clientCount)
		for index := range clients {
			clients[index] = s.connect()
		}
		transferDone, leader, successor := make(chan error, 1), s.findLeader(), s.findFollowers()[0]
		go func() {
			transferDone <- leader.shard.GetReplica().TransferLeadership(t.Context(), successor.peerAddress)
		}()
		for isRedirected := false; !isRedirected; {
			for index, client := range clients {
				increment := fmt.Sprint("INCR {b}", index)
				client.send(increment, increment, increment)
			}
			for index, client := range clients {
				for range pipelineDepth {
					if reply := client.receive(); strings.HasPrefix(reply, "-MOVED ") {
						isRedirected = true
					} else {
						acknowledgedCounts[index]++
						require.Equal(t, fmt.Sprint(":", acknowledgedCounts[index]), reply)
					}
				}
			}
		}
		require.NoError(t, <-transferDone)
	}
	for index, count := range acknowledgedCounts {
		s.connect().requireExchange(fmt.Sprintf("INCRBY {b}%d 0", index), fmt.Sprint(":", count))
	}
}
