// Package migrator moves one set of slots back and forth between two shards,
// with the commands of slotkv, Valkey, Redis or Kvrocks.
package migrator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Product names a server implementation.
type Product string

// The products.
const (
	SlotKV  Product = "slotkv"
	Valkey  Product = "valkey"
	Redis   Product = "redis"
	Kvrocks Product = "kvrocks"
)

// NoCancel lets a migration run to its end.
const NoCancel time.Duration = -1

// Result is the outcome of one migration.
type Result struct {
	IsMoved bool
	// IsCancelAcknowledged together with IsMoved is a wrong answer.
	IsCancelAcknowledged bool
	Message              string
	// Duration runs from the accepted start command to the terminal state.
	Duration time.Duration
	// Pause is the hold of writes as the server reports it, or 0.
	Pause time.Duration
}

// driver has one migration at a time. from and to index the two shards.
type driver interface {
	startMigration(ctx context.Context, from, to int) error
	// cancelMigration reports whether the server acknowledged the cancel.
	cancelMigration(ctx context.Context, from, to int) bool
	waitForMigration(ctx context.Context, from, to int) (Result, error)
}

// Config selects the slots and the shards.
type Config struct {
	Client  *admin.Client
	Product Product
	Shards  []*admin.Shard
	Slots   slot.Set
	// Policy applies to slotkv only.
	Policy api.DivergencePolicy
	// StartTimeout is how long a refused start is retried.
	StartTimeout time.Duration
}

// Migrator is not safe for concurrent use.
type Migrator struct {
	// Ends are the first owner of the slots and the next shard in the map.
	Ends [2]*admin.Shard

	driver       driver
	ownerIndex   int
	startTimeout time.Duration
}

// New returns a migrator of config.Slots, which must have one owner.
func New(ctx context.Context, config Config) (m *Migrator, err error) {
	index := slices.IndexFunc(config.Shards, func(shard *admin.Shard) bool { return shard.Slots.ContainsAll(config.Slots) })
	if index < 0 {
		return nil, fmt.Errorf("the moving slots %s have more than one owner", config.Slots)
	}
	if len(config.Shards) < 2 {
		return nil, errors.New("a migration needs two shards, and the cluster has one")
	}
	m = &Migrator{
		Ends:         [2]*admin.Shard{config.Shards[index], config.Shards[(index+1)%len(config.Shards)]},
		startTimeout: config.StartTimeout,
	}
	peer := peerCluster{config, m.Ends}
	switch config.Product {
	case SlotKV:
		m.driver, err = newSlotKVDriver(ctx, config, m.Ends)
	case Valkey:
		m.driver = &valkeyDriver{peer}
	case Redis:
		m.driver = &redisDriver{peerCluster: peer}
	case Kvrocks:
		m.driver = &kvrocksDriver{peer}
	}
	return m, err
}

// Migrate moves the slots to the shard that does not own them. Unless
// cancelAfter is NoCancel, it cancels the migration after that time.
func (m *Migrator) Migrate(ctx context.Context, cancelAfter time.Duration) (Result, error) {
	from, to := m.ownerIndex, 1-m.ownerIndex
	var startedAt time.Time
	// Redis and Valkey refuse a start while they clean up after the previous migration.
	err := clock.Retry(ctx, m.startTimeout, pollInterval, func() error {
		startedAt = time.Now()
		return m.driver.startMigration(ctx, from, to)
	})
	if err != nil {
		return Result{}, fmt.Errorf("start a migration: %w", err)
	}
	isCancelAcknowledged := false
	if cancelAfter != NoCancel {
		if err := clock.Sleep(ctx, cancelAfter); err != nil {
			return Result{}, err
		}
		isCancelAcknowledged = m.driver.cancelMigration(ctx, from, to)
	}
	result, err := m.driver.waitForMigration(ctx, from, to)
	result.Duration, result.IsCancelAcknowledged = time.Since(startedAt), isCancelAcknowledged
	if result.IsMoved {
		m.ownerIndex = to
	}
	return result, err
}

const pollInterval = 5 * time.Millisecond
