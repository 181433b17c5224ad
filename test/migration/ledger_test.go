package migration

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// ledgerWriter appends numbered records to a hash and a set of one slot, in one transaction each.
// A record is idempotent, so the client's resends are harmless, and a lost one stays missing.
type ledgerWriter struct {
	hashKey, setKey string
	// acknowledgedCount records are acknowledged; the writer repeats the next until it is too.
	acknowledgedCount atomic.Int64
}

// ledger is concurrent traffic whose every answer is checked.
type ledger struct {
	t       *testing.T
	client  *redis.ClusterClient
	writers []*ledgerWriter
	stop    context.CancelFunc
	running sync.WaitGroup
	// lastFailure is the last error that reached the application.
	lastFailure atomic.Pointer[error]
}

// startLedger runs two writers on each of the slots.
func startLedger(t *testing.T, cluster *clustertest.Cluster, slots ...slot.ID) *ledger {
	ctx, stop := context.WithCancel(context.Background())
	l := &ledger{t: t, client: cluster.NewClient(), stop: stop}
	t.Cleanup(func() {
		stop()
		l.running.Wait()
	})
	for index := range 2 * len(slots) {
		id := slots[index/2]
		writer := &ledgerWriter{hashKey: slot.MakeKey(id, fmt.Sprint(t.Name(), "hash", index)), setKey: slot.MakeKey(id, fmt.Sprint(t.Name(), "set", index))}
		l.writers = append(l.writers, writer)
		l.running.Go(func() {
			for ctx.Err() == nil {
				if err := l.appendRecord(writer); err != nil {
					l.lastFailure.Store(&err)
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	l.waitForProgress()
	return l
}

func (l *ledger) appendRecord(writer *ledgerWriter) error {
	ctx, number := context.Background(), writer.acknowledgedCount.Load()
	var hashLength, setLength *redis.IntCmd
	_, err := l.client.TxPipelined(ctx, func(transaction redis.Pipeliner) error {
		transaction.HSet(ctx, writer.hashKey, strconv.FormatInt(number, 10), number)
		transaction.SAdd(ctx, writer.setKey, number)
		hashLength, setLength = transaction.HLen(ctx, writer.hashKey), transaction.SCard(ctx, writer.setKey)
		return nil
	})
	if err != nil {
		return err
	}
	writer.acknowledgedCount.Add(1)
	readLength, err := l.client.HLen(ctx, writer.hashKey).Result()
	if hashLength.Val() != number+1 || setLength.Val() != number+1 || err == nil && readLength != number+1 {
		l.t.Errorf("%s has %d acknowledged records, but the transaction saw %d and %d, and the read %d",
			writer.hashKey, number+1, hashLength.Val(), setLength.Val(), readLength)
		l.stop()
	}
	return err
}

// waitForProgress waits until every writer has had two more records acknowledged.
func (l *ledger) waitForProgress() {
	l.t.Helper()
	for _, writer := range l.writers {
		expected := writer.acknowledgedCount.Load() + 2
		clustertest.WaitUntil(l.t, "the ledger accepts writes", func() error {
			if count := writer.acknowledgedCount.Load(); count < expected && !l.t.Failed() {
				return fmt.Errorf("%s has %d of %d records; last failure: %w", writer.hashKey, count, expected, l.getFailure())
			}
			return nil
		})
	}
	require.False(l.t, l.t.Failed())
}

func (l *ledger) getFailure() error {
	if failure := l.lastFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// finish stops the traffic and reads every record back.
func (l *ledger) finish() {
	l.t.Helper()
	l.waitForProgress()
	l.stop()
	l.running.Wait()
	for _, writer := range l.writers {
		records, err := l.client.HGetAll(context.Background(), writer.hashKey).Result()
		require.NoError(l.t, err)
		for number := range writer.acknowledgedCount.Load() {
			text := strconv.FormatInt(number, 10)
			require.Equal(l.t, text, records[text], "record %d of %s", number, writer.hashKey)
		}
	}
}
