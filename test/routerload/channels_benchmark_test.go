package routerload

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// BenchmarkChannels publishes 100 bytes on 64 channels of two shards, each with a connection that has 16 messages in flight.
// Each subscribing router gets every message. It needs -benchtime 1x.
func BenchmarkChannels(b *testing.B) {
	for _, prefix := range []string{"", "S"} {
		for _, routerCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("%sPUBLISH/routers=%d", prefix, routerCount), func(b *testing.B) { measureChannels(b, prefix, routerCount) })
		}
	}
}

func measureChannels(b *testing.B, commandPrefix string, routerCount int) {
	const channelCount, pipelineLength = 64, 16
	roundCount := 200
	if testing.Short() {
		roundCount = 5
	}
	cluster := clustertest.Start(b, clustertest.Options{ShardCount: 2, Environment: []string{"GOMAXPROCS=4"}})
	f := &fixture{B: b, cluster: cluster}
	startRouter := func() string { return cluster.StartRouter("--request-timeout", "1m").ClientAddress }
	var channels []string
	for index := range channelCount {
		channels = append(channels, slot.MakeKey(slot.ID(index*slot.Count/channelCount), "channel"))
	}
	messageCount := channelCount * pipelineLength * roundCount
	var running sync.WaitGroup
	for range routerCount {
		subscriber := f.connectClient(startRouter())
		for _, channel := range channels {
			f.callCommand(subscriber, commandPrefix+"SUBSCRIBE", channel)
		}
		running.Go(func() { subscriber.skipReplies(b, messageCount) })
	}
	address, publishers := startRouter(), make([]*client, channelCount)
	for index := range publishers {
		publishers[index] = f.connectClient(address)
	}
	leaders := []*clustertest.Process{cluster.FindLeader(0), cluster.FindLeader(1)}
	startSeconds := []float64{f.readStat(leaders[0]).CPUTime(), f.readStat(leaders[1]).CPUTime()}
	b.ResetTimer()
	for index, publisher := range publishers {
		running.Go(func() {
			pipeline := slices.Repeat(wire.AppendCommand(nil, commandPrefix+"PUBLISH", channels[index], strings.Repeat("m", 100)), pipelineLength)
			for range roundCount {
				_, err := publisher.Write(pipeline)
				assert.NoError(b, err)
				publisher.skipReplies(b, pipelineLength)
			}
		})
	}
	running.Wait()
	b.StopTimer()
	b.ReportMetric(float64(messageCount)/b.Elapsed().Seconds(), "messages/s")
	for index, leader := range leaders {
		b.ReportMetric((f.readStat(leader).CPUTime()-startSeconds[index])*1e6/float64(messageCount), fmt.Sprintf("leader%d-µs/message", index))
	}
}

func (c *client) skipReplies(b *testing.B, count int) {
	for range count {
		reply, err := c.reader.ReadRaw()
		require.NoError(b, err)
		if reply[0] == '-' {
			require.Fail(b, string(reply))
		}
	}
}
