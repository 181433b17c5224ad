package recovery

import (
	"errors"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestEmptiedShardGetsTheCatalogAgain(t *testing.T) {
	f := startShard(t, clustertest.Options{})
	f.RunCLI("settings", "--require-watch", "wallet")
	f.recoverEmptiedShard(0)
	clustertest.WaitUntil(t, "the shard requires the watch", func() error {
		_, err := f.NewNodeClient(f.FindLeader(0)).TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			return pipeline.Incr(t.Context(), "wallet").Err()
		})
		if !errors.Is(err, redis.TxFailedErr) {
			return errors.Join(errors.New("EXEC did not return null"), err)
		}
		return nil
	})
}
