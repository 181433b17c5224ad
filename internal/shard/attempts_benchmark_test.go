package shard

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard/deduplication"
)

func measureProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDeduplicatedSet writes 100 bytes to one of 100,000 keys, with 128 writes in each commit. Its CPU time includes
// the log, the apply and checkpoints.
func BenchmarkDeduplicatedSet(b *testing.B) {
	const batchLength = 128
	for _, variant := range []struct {
		name        string
		routerCount int
		wrapper     string
	}{{"plain", 0, ""}, {"one router", 1, ""}, {"2000 routers", 2000, ""}, {"ONCE", 0, "ONCE"}, {"REQUEST", 0, "REQUEST"}, {"routed REQUEST", 1, "REQUEST"}} {
		b.Run(variant.name, func(b *testing.B) {
			s, c := startSingleReplica(b), &command.Context{Reply: &resp.Writer{}}
			args := [][]byte{[]byte("ONCE"), nil, []byte("60"), []byte("SET"), nil, bytes.Repeat([]byte("v"), 100)}
			token := &args[1]
			switch variant.wrapper {
			case "":
				args = args[3:]
			case "REQUEST":
				args = append([][]byte{[]byte("REQUEST"), make([]byte, 16), nil, []byte("RUN")}, args[3:]...)
			}
			key := &args[len(args)-2]
			definition, err := command.Lookup(args)
			require.NoError(b, err)
			request := &Request{IsWrite: true, Arrival: time.Now(), Run: func(c *command.Context) error { return c.Run(definition, args) }}
			ids, attempt, lastBatches := make([]deduplication.AttemptID, variant.routerCount), new(Attempt), make([]int, variant.routerCount)
			startTime, startIndex := measureProcessCPUTime(b), s.store.GetAppliedIndex()
			for index := 0; b.Loop(); index++ {
				*key = append(strconv.AppendInt(append((*key)[:0], '{'), rand.Int64N(100_000), 10), '}')
				*token = strconv.AppendInt(append((*token)[:0], *key...), int64(index), 10)
				if variant.wrapper == "REQUEST" {
					binary.BigEndian.PutUint64(args[1], rand.Uint64())
					binary.BigEndian.PutUint32(args[1][8:], rand.Uint32())
					if index%batchLength == 0 {
						args[2] = strconv.AppendInt(args[2][:0], time.Now().Add(time.Minute).UnixMilli(), 10)
					}
				}
				request.Slot, request.Key = slot.HashKey(*key), *key
				if variant.routerCount > 0 {
					router := rand.IntN(variant.routerCount)
					id := &ids[router]
					id.Router, id.Sequence = deduplication.RouterID{byte(router), byte(router >> 8)}, id.Sequence+1
					if lastBatches[router] != index/batchLength {
						lastBatches[router], id.LowestUnresolved = index/batchLength, id.Sequence
					}
					attempt.Reset(*id)
					request.Attempt = attempt
				}
				c.Reply.Reset()
				result := s.Execute(c, request)
				if result.Status != Executed || result.Err != nil || (index+1)%batchLength == 0 && result.CommitFuture.Wait() != Confirmed {
					b.Fatalf("write %d has the result %+v", index, result)
				}
				if index+1 == 100*batchLength {
					defer b.ReportMetric(float64(s.GetReplica().CountLogBytesAfter(startIndex))/float64(index+1), "log-B/op")
				}
			}
			b.ReportMetric(float64(measureProcessCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
