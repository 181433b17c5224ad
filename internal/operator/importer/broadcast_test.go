package importer

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// serveReplies closes a connection for which makeReply returns "".
func serveReplies(listener net.Listener, makeReply func(request resp.Value) string) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		go func() {
			defer connection.Close()
			reader := resp.NewReplyReader(connection)
			for request, err := reader.ReadValue(); err == nil; request, err = reader.ReadValue() {
				reply := makeReply(request)
				if _, err := connection.Write([]byte(reply)); err != nil || reply == "" {
					return
				}
			}
		}()
	}
}

func TestScriptIsLoadedOnAShardWhoseFirstAttemptFails(t *testing.T) {
	var shards []*admin.Shard
	var listeners []net.Listener
	slotMap := "*2\r\n"
	for index := range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		first, last := slot.ID(index*slot.Count/2), slot.ID((index+1)*slot.Count/2-1)
		listeners, shards = append(listeners, listener), append(shards, &admin.Shard{Primary: listener.Addr().String(), Slots: slot.NewRangeSet(first, last)})
		slotMap += fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*2\r\n+127.0.0.1\r\n:%d\r\n", first, last, listener.Addr().(*net.TCPAddr).Port)
	}
	var attemptCounts [2]atomic.Int64
	for index, listener := range listeners {
		go serveReplies(listener, func(request resp.Value) string {
			switch string(request.Elements[0].Bytes) {
			case "CLUSTER":
				return slotMap
			case "EXISTS":
				if id := slot.HashKey(request.Elements[1].Bytes); !shards[index].Slots.Overlaps(slot.NewSet(id)) {
					return fmt.Sprintf("-MOVED %d %s\r\n", id, shards[1-index].Primary)
				}
			case "SCRIPT":
				if attemptCounts[index].Add(1) == 1 && index == 0 {
					return ""
				}
			}
			return "+OK\r\n"
		})
	}
	var pool respclient.Pool
	defer pool.Close()
	require.NoError(t, newBulkRouter(&pool, shards, time.Minute).loadScript(t.Context(), []byte("return 1")))
	require.Greater(t, attemptCounts[0].Load(), int64(1))
}
