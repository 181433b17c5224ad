package shardclient

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// serveOK answers each request on a TCP connection at once, with one write for each read.
func serveOK(node *fakeNode, connection net.Conn) {
	defer connection.Close()
	if !node.acceptUpgrade(connection) {
		return
	}
	output := (&wire.ShardState{ClusterID: node.clusterID, HasShard: true, Route: node.shard.getRoute()}).AppendFrame(nil)
	reader, ok := bufio.NewReaderSize(connection, wire.MaxChunkBytes), []byte("+OK\r\n")
	for request := new(wire.Request); ; {
		input, _ := reader.Peek(reader.Buffered())
		frame, frameBytes, err := wire.ParseFrame(input)
		if err != nil {
			_, _ = connection.Write(output)
			output = output[:0]
			_, err = reader.Peek(frameBytes)
			if err != nil {
				return
			}
			continue
		}
		if frame.Type == wire.FrameRequest && request.Decode(frame.Body) == nil {
			reply := wire.Reply{CallID: request.CallID, ResultCount: 1, Payload: ok}
			if request.Mode == wire.ModeMap {
				reply.Payload = node.cluster.encodeMap()
			}
			output = reply.AppendFrame(output)
		}
		_, _ = reader.Discard(frameBytes)
	}
}

// BenchmarkWritesOverLoopback includes the time of the stub that answers. With -cpu 1 it gives the CPU time of both.
func BenchmarkWritesOverLoopback(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	cluster := newFakeCluster()
	loop, err := clientconn.StartLoop()
	require.NoError(b, err)
	defer loop.Close()
	client := New(Config{Loop: loop, Seeds: []string{"a:0"}, Dial: func(_ context.Context, address string) (net.Conn, error) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		dialed, err := dialTCP(context.Background(), listener.Addr().String())
		if err != nil {
			return nil, err
		}
		accepted, err := listener.Accept()
		if err == nil {
			go serveOK(cluster.nodes[address], accepted)
		}
		return dialed, err
	}})
	defer client.Close()
	request := newRequest("INCR " + strings.Repeat("k", 100))
	_, err = client.Execute(b.Context(), request)
	require.NoError(b, err)

	for _, callerCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(callerCount, "_callers"), func(b *testing.B) {
			b.ReportAllocs()
			var finishedCount atomic.Int64
			var callers sync.WaitGroup
			callers.Add(callerCount)
			for range callerCount {
				client.Submit(&Call{Request: request, Handler: HandlerFunc(func(call *Call) {
					if call.Result.Count != 1 {
						b.Error(call.Result.Err)
					}
					if finishedCount.Add(1) <= int64(b.N-callerCount) {
						client.Submit(call)
					} else {
						callers.Done()
					}
				})})
			}
			callers.Wait()
		})
	}
}
