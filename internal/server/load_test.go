package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotCostIncludesStreamedReplies(t *testing.T) {
	const valueBytes, unitsPerByte = 2 << 20, 2.0 / 30_000
	s := startTestShard(t, Config{})
	client, leader := s.connect(), s.findLeader().shard
	client.requireExchange("SET {b}large "+strings.Repeat("v", valueBytes), "+OK")
	initialCost := leader.GetSlotCounters(slotOfB).Cost
	require.Greater(t, len(client.call("GET {b}large")), valueBytes)
	require.Greater(t, leader.GetSlotCounters(slotOfB).Cost-initialCost, valueBytes*unitsPerByte)
}

func TestBusiestKeyUnderOnceIsTheWrappedKey(t *testing.T) {
	// With one sample in 64, these requests have none with a probability below 1e-10.
	const batchCount, batchSize = 15, 100
	for name, format := range map[string]string{
		"command":     "ONCE {b}token:%d 60 SET {b}stock 1|+OK",
		"transaction": "MULTI|+OK|ONCE {b}token:%d 60|+QUEUED|SET {b}stock 1|+QUEUED|EXEC|*2 +OK +OK",
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestShard(t, Config{})
			client := s.connect()
			for batch := range batchCount {
				var exchange []string
				for index := range batchSize {
					exchange = append(exchange, strings.Split(fmt.Sprintf(format, batch*batchSize+index), "|")...)
				}
				client.requireExchange(exchange...)
			}
			keys := s.findLeader().shard.CollectLoad().HotKeys
			require.NotEmpty(t, keys)
			require.Equal(t, "{b}stock", keys[0].Key)
		})
	}
}
