package server

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestScriptsThatOverloadASlotAreAnsweredOrRefusedInTime(t *testing.T) {
	const connectionCount, source = 200, "for index = 1, 250000 do end return redis.call('INCR', KEYS[1])"
	var keys []string
	for number := 0; len(keys) < 30; number++ {
		if key := fmt.Sprintf("{%d}", number); slot.HashKey([]byte(key)) == slotOfB {
			keys = append(keys, key)
		}
	}
	for _, tagCount := range []int{1, len(keys)} {
		s := startShardWithDefaultTimeouts(t)
		var clients sync.WaitGroup
		var executedCount atomic.Int64
		for index := range connectionCount {
			client := s.connect().switchToRESP3()
			clients.Go(func() {
				time.Sleep(time.Second)
				start := time.Now()
				client.sendRaw(fmt.Sprintf("EVAL %q 1 %s\r\n", source, keys[index%tagCount]))
				if reply := client.receive(); strings.HasPrefix(reply, ":") {
					executedCount.Add(1)
				} else {
					assert.Equal(t, "-"+overloadedText, reply)
				}
				if simulator.IsActive() {
					assert.Less(t, time.Since(start), 500*time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second + 200*time.Millisecond)
		start := time.Now()
		s.connect().requireExchange("EVAL return(1) 1 {b}other", ":1")
		if simulator.IsActive() {
			assert.Less(t, time.Since(start), 100*time.Millisecond, "another script of the slot has waited")
		}
		clients.Wait()
		require.Positive(t, executedCount.Load())
		client := s.connect()
		client.sendRaw(fmt.Sprintf("EVAL %q %d %s\r\n",
			"local sum = 0 for _, key in ipairs(KEYS) do sum = sum + (redis.call('GET', key) or 0) end return sum", len(keys), strings.Join(keys, " ")))
		client.requireReplies(fmt.Sprint(":", executedCount.Load()))
	}
}

func TestScriptsThatOverloadManySlotsAreAnsweredOrRefusedInTime(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("in real time, the scripts of the test's process can starve its three replicas until the leader changes")
	}
	const connectionCount, source = 300, "for index = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"
	s := startShardWithDefaultTimeouts(t)
	keys := s.listOwnedTags(connectionCount)
	var clients sync.WaitGroup
	var executedCount atomic.Int64
	for _, key := range keys {
		client := s.connect().switchToRESP3()
		clients.Go(func() {
			time.Sleep(time.Second)
			for range 2 {
				start := time.Now()
				client.sendRaw(fmt.Sprintf("EVAL %q 1 %s 250000\r\n", source, key))
				if reply := client.receive(); strings.HasPrefix(reply, ":") {
					executedCount.Add(1)
				} else {
					assert.Equal(t, "-"+overloadedText, reply)
				}
				assert.Less(t, time.Since(start), 500*time.Millisecond)
			}
		})
	}
	clients.Wait()
	require.Greater(t, executedCount.Load(), int64(10))
}

func TestScriptsThatWaitForAdmissionHoldLittleMemory(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("in real time, the scripts of the test's process can starve its three replicas until the leader changes")
	}
	const connectionCount, source = 100, "redis.call('INCR', KEYS[1]) for index = 1, 250000 do end return redis.call('GET', KEYS[1]) + 0"
	s := startShardWithDefaultTimeouts(t)
	budget := s.findLeader().server.GetClientMemory()
	var clients sync.WaitGroup
	var executedCount atomic.Int64
	for _, key := range s.listOwnedTags(connectionCount) {
		client := s.connect().switchToRESP3()
		clients.Go(func() {
			time.Sleep(time.Second)
			client.sendRaw(fmt.Sprintf("EVAL %q 1 %s\r\n", source, key))
			if reply := client.receive(); reply != "-"+overloadedText {
				assert.Equal(t, ":1", reply, "a rolled back run has had an effect")
				executedCount.Add(1)
			}
		})
	}
	initialBytes, peakBytes := budget.GetUsedBytes(), 0
	for range 1500 {
		time.Sleep(time.Millisecond)
		peakBytes = max(peakBytes, int(budget.GetUsedBytes()-initialBytes))
	}
	clients.Wait()
	t.Logf("%d scripts were executed, with at most %d bytes", executedCount.Load(), peakBytes)
	require.Greater(t, executedCount.Load(), int64(40))
	require.Less(t, peakBytes, 8<<20)
}

func (s *testShard) listOwnedTags(count int) (tags []string) {
	for number := 0; len(tags) < count; number++ {
		if tag := fmt.Sprintf("{%d}", number); s.findLeader().shard.OwnsSlot(slot.HashKey([]byte(tag))) {
			tags = append(tags, tag)
		}
	}
	return tags
}

func TestLongScriptsUnderOnceOrInTransactionsDelayNoOtherSuchRequest(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("in real time, the scripts of the test's process can starve its three replicas until the leader changes")
	}
	const connectionCount, longScript = 300, `"for index = 1, 250000 do end"`
	// Each format takes a hash tag and a command, whose reply is on the last line.
	for format, lineCount := range map[string]int{"ONCE %stoken 60 %s\r\n": 1, "MULTI\r\nONCE %stoken 60\r\nEVAL return(2) 0\r\n%s\r\nEXEC\r\n": 5} {
		s := startShardWithDefaultTimeouts(t)
		tags := s.listOwnedTags(connectionCount + 2)
		exchange := func(client *testClient, tag, command string) (reply string) {
			client.sendRaw(fmt.Sprintf(format, tag, command+" "+tag))
			for range lineCount {
				reply = client.receive()
			}
			return reply
		}
		var clients sync.WaitGroup
		for _, tag := range tags[2:] {
			client := s.connect().switchToRESP3()
			clients.Go(func() {
				time.Sleep(time.Second)
				exchange(client, tag, "EVAL "+longScript+" 1")
			})
		}
		time.Sleep(time.Second + 100*time.Millisecond)
		for index, command := range []string{"INCR", "EVAL return(1) 1"} {
			start := time.Now()
			assert.Contains(t, exchange(s.connect().switchToRESP3(), tags[index], command), ":1", format)
			assert.Less(t, time.Since(start), 100*time.Millisecond, "%q with %s", format, command)
		}
		clients.Wait()
	}
}

func TestScriptsOfOver40MillisecondsThatOverloadManySlotsDoNotPileUp(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("in real time, the scripts of the test's process can starve its three replicas until the leader changes")
	}
	// A run takes 60 ms.
	const connectionCount, source = 60, "for index = 1, 3000000 do end return redis.call('INCR', KEYS[1])"
	s := startShardWithDefaultTimeouts(t)
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	for index, key := range s.listOwnedTags(connectionCount) {
		client := s.connect().switchToRESP3()
		clients.Go(func() {
			time.Sleep(time.Second + time.Duration(index)*10*time.Millisecond)
			for end := time.Now().Add(time.Second); time.Now().Before(end); {
				start := time.Now()
				client.sendRaw(fmt.Sprintf("EVAL %q 1 %s\r\n", source, key))
				if reply := client.receive(); !strings.HasPrefix(reply, ":") {
					assert.Equal(t, "-"+overloadedText, reply)
					assert.Less(t, time.Since(start), 500*time.Millisecond)
					continue
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(start))
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	require.Less(t, slices.Max(latencies), 1200*time.Millisecond)
}
