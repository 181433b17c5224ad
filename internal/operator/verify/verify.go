// Package verify checks a running cluster: every slot has one owner, the replicas of each shard hold
// the same data at one log index, and no shard keeps keys that it should not. Traffic and migrations
// may continue meanwhile.
package verify

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// DefaultSettleTimeout is the default of Options.SettleTimeout.
	DefaultSettleTimeout = 15 * time.Second
	retryInterval        = 100 * time.Millisecond
	maxConcurrentShards  = 32
)

// Options configures Run. The zero value is valid.
type Options struct {
	// SettleTimeout is how long an election, a cutover or a lagging replica may delay a check before
	// it counts as a problem.
	SettleTimeout time.Duration
	// OnProgress receives the number of shards that are checked. Calls are not concurrent.
	OnProgress func(checkedCount, shardCount int)
}

// Report is the result of a verification.
type Report struct {
	Shards []ShardReport `json:"shards"`
	// KeyCount counts the keys in owned slots, including expired ones that are not deleted yet. A slot
	// that moves during the verification may count twice or not at all.
	KeyCount int64 `json:"key_count"`
	// Problems is empty if the cluster passed every check.
	Problems []string `json:"problems"`
}

// ShardReport describes the replicas of one shard at one log index.
type ShardReport struct {
	ID        api.ShardID     `json:"id"`
	Index     uint64          `json:"index"`
	SlotCount int             `json:"slot_count"`
	KeyCount  int64           `json:"key_count"`
	Replicas  []ReplicaReport `json:"replicas"`
	Problems  []string        `json:"problems"`
}

// ReplicaReport describes all data of one replica.
type ReplicaReport struct {
	Address   string `json:"address"`
	Checksum  string `json:"checksum"`
	ByteCount int64  `json:"byte_count"`
}

// Check returns an error that lists the problems, if there are any.
func (r Report) Check() error {
	if len(r.Problems) == 0 {
		return nil
	}
	return fmt.Errorf("verification failed: %s", strings.Join(r.Problems, "; "))
}

// Run verifies the cluster of client. It returns an error only if it cannot list the shards or ctx
// ends; everything else that it finds is in Report.Problems.
func Run(ctx context.Context, client *admin.Client, options Options) (Report, error) {
	if options.SettleTimeout <= 0 {
		options.SettleTimeout = DefaultSettleTimeout
	}
	v := &verifier{client: client, Options: options}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Report{}, err
	}
	report := Report{Shards: make([]ShardReport, len(status.Shards))}
	report.Problems = append([]string{}, v.checkOwnership(ctx)...)

	var group errgroup.Group
	var mutex sync.Mutex
	checkedCount := 0
	group.SetLimit(maxConcurrentShards)
	for i, shard := range status.Shards {
		group.Go(func() error {
			report.Shards[i] = v.checkShard(ctx, shard)
			mutex.Lock()
			defer mutex.Unlock()
			if checkedCount++; options.OnProgress != nil {
				options.OnProgress(checkedCount, len(status.Shards))
			}
			return ctx.Err()
		})
	}
	err = group.Wait()
	for _, shard := range report.Shards {
		report.KeyCount += shard.KeyCount
		report.Problems = append(report.Problems, shard.Problems...)
	}
	return report, err
}

type verifier struct {
	Options
	client *admin.Client
}

// retryUntilSettled repeats attempt while it returns false, for SettleTimeout after its first failure.
func (v *verifier) retryUntilSettled(ctx context.Context, attempt func() (isSettled bool)) {
	if attempt() {
		return
	}
	for deadline := time.Now().Add(v.SettleTimeout); time.Now().Before(deadline); {
		if clock.Sleep(ctx, retryInterval) != nil || attempt() {
			return
		}
	}
}
