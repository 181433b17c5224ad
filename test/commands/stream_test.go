package commands

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	ordersKey, totalKey = "{t}orders", "{t}total"
	// acknowledgeScript adds an entry's number to the total unless the entry has been acknowledged.
	acknowledgeScript = "if redis.call('xack', KEYS[1], 'workers', ARGV[1]) == 1 then redis.call('incrby', KEYS[2], ARGV[1]) end return 1"
)

// streamTraffic has a producer of the entries 1-0, 2-0 and so on, a reader and two consumers. All wait without a timeout.
type streamTraffic struct {
	t                     *testing.T
	client                *redis.ClusterClient
	addedCount, readCount atomic.Int64
}

// repeatStep runs step until ctx ends, and pauses after an error.
func (s *streamTraffic) repeatStep(ctx context.Context, step func() error) {
	for ctx.Err() == nil {
		if step() != nil {
			s.client.ReloadState(ctx)
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func makeOrder(number int64) string { return fmt.Sprint(number, strings.Repeat("x", int(number%7)*60)) }

// addEntry takes the refusal of a repeated ID as the success of an earlier attempt.
func (s *streamTraffic) addEntry() error {
	number := s.addedCount.Load() + 1
	err := s.client.XAdd(s.t.Context(), &redis.XAddArgs{Stream: ordersKey, ID: fmt.Sprint(number), Values: []string{"order", makeOrder(number)}}).Err()
	if err != nil && !strings.Contains(err.Error(), "equal or smaller") {
		return err
	}
	s.addedCount.Add(1)
	return nil
}

func (s *streamTraffic) readEntries() error {
	streams, err := s.client.XRead(s.t.Context(), &redis.XReadArgs{Streams: []string{ordersKey, fmt.Sprint(s.readCount.Load())}}).Result()
	for _, stream := range streams {
		for _, entry := range stream.Messages {
			number := s.readCount.Add(1)
			assert.Equal(s.t, redis.XMessage{ID: fmt.Sprint(number, "-0"), Values: map[string]any{"order": makeOrder(number)}}, entry)
		}
	}
	return err
}

// consumeEntries reads from startID, which is ">" for new entries and "0" for those that are pending.
func (s *streamTraffic) consumeEntries(consumer, startID string) error {
	streams, err := s.client.XReadGroup(s.t.Context(), &redis.XReadGroupArgs{Group: "workers", Consumer: consumer, Streams: []string{ordersKey, startID}}).Result()
	for _, stream := range streams {
		for _, entry := range stream.Messages {
			err = errors.Join(err, s.client.Eval(s.t.Context(), acknowledgeScript, []string{ordersKey, totalKey}, strings.TrimSuffix(entry.ID, "-0")).Err())
		}
	}
	return err
}

func (s *streamTraffic) waitForProgress() {
	expected := s.addedCount.Load() + 50
	clustertest.WaitUntil(s.t, "the reader receives further entries", func() error {
		if count := s.readCount.Load(); count < expected {
			return fmt.Errorf("it has %d, expected %d", count, expected)
		}
		return nil
	})
}

func TestStreamSurvivesMigrationFailoverAndRestore(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	ctx, id, consumers := t.Context(), slot.HashKey([]byte(ordersKey)), []string{"first", "second"}
	s := &streamTraffic{t: t, client: cluster.NewClient()}
	for _, group := range []string{"workers", "audit"} {
		clustertest.WaitUntil(t, "the group exists", func() error {
			return s.client.Do(ctx, "once", "{t}"+group, 1000, "xgroup", "create", ordersKey, group, 0, "mkstream").Err()
		})
	}
	readerContext, stopReaders := context.WithCancel(ctx)
	producerContext, stopProducer := context.WithCancel(readerContext)
	var readers, producer sync.WaitGroup
	stopTraffic := func() {
		stopReaders()
		_ = s.client.Close() // It ends the blocked reads.
		producer.Wait()
		readers.Wait()
	}
	defer stopTraffic()
	defer stopProducer()
	producer.Go(func() { s.repeatStep(producerContext, s.addEntry) })
	readers.Go(func() { s.repeatStep(readerContext, s.readEntries) })
	for _, consumer := range consumers {
		readers.Go(func() { s.repeatStep(readerContext, func() error { return s.consumeEntries(consumer, ">") }) })
	}

	for range 3 {
		s.waitForProgress()
		cluster.Migrate(strconv.Itoa(int(id)), 1-cluster.FindOwner(id).Shard)
	}
	s.waitForProgress()
	owner := cluster.FindOwner(id)
	cluster.Kill(owner)
	s.waitForProgress()
	cluster.Start(owner)
	stopProducer()
	producer.Wait()
	clustertest.WaitUntil(t, "the outcome of the last entry is known", s.addEntry)

	entryCount := s.addedCount.Load()
	clustertest.WaitUntil(t, "each entry is read, and acknowledged once", func() error {
		// A consumer's entry stays pending if the failover has lost the reply.
		err := errors.Join(s.consumeEntries(consumers[0], "0"), s.consumeEntries(consumers[1], "0"))
		total, expected := s.client.Get(ctx, totalKey).Val(), fmt.Sprint(entryCount*(entryCount+1)/2)
		if total != expected || s.readCount.Load() != entryCount {
			return errors.Join(err, fmt.Errorf("the total is %s, expected %s; %d of %d entries are read", total, expected, s.readCount.Load(), entryCount))
		}
		return err
	})
	stopTraffic()

	cluster.WaitUntilReady()
	client := cluster.NewClient()
	readState := func() (state any) {
		clustertest.WaitUntil(t, "the stream is described", func() (err error) {
			state, err = client.XInfoStreamFull(ctx, ordersKey, int(entryCount)).Result()
			return err
		})
		return state
	}
	clustertest.WaitUntil(t, "an entry is pending", func() error {
		return client.Do(ctx, "xclaim", ordersKey, "audit", "auditor", 0, "7-0", "force").Err()
	})
	expected, directory := readState(), t.TempDir()
	cluster.RunCLI("backup", "--dir", directory)
	clustertest.WaitUntil(t, "the stream is deleted", func() error { return client.Del(ctx, ordersKey).Err() })
	cluster.RunCLI("restore", "--dir", directory, "--replace")
	require.Equal(t, expected, readState())
	cluster.RunCLI("verify")
}
