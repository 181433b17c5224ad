package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// enabledFailpoint is a failpoint on one process.
type enabledFailpoint struct {
	t       *testing.T
	cluster *clustertest.Cluster
	node    *clustertest.Process
	name    failpoint.Name
}

func enableFailpoint(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Process, step string, kind protocol.Kind) *enabledFailpoint {
	point := &enabledFailpoint{t, cluster, node, failpoint.Name{Step: step, Subject: string(kind)}}
	point.callMethod(failpoint.Enable)
	return point
}

func (p *enabledFailpoint) callMethod(method transport.Method[failpoint.Name, api.Empty]) {
	p.t.Helper()
	clustertest.WaitUntil(p.t, method.Name()+" succeeds", func() error {
		_, err := admin.CallNode(p.t.Context(), p.cluster.Admin, p.node.ClientAddress, method, p.name)
		return err
	})
}

func (p *enabledFailpoint) waitUntilReached() {
	p.t.Helper()
	waitUntilAnyIsReached(p.t, []*enabledFailpoint{p})
}

func waitUntilAnyIsReached(t *testing.T, points []*enabledFailpoint) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprintf("a node reaches %s", points[0].name), func() error {
		_, err := findReachedNode(t, points)
		return err
	})
}

func findReachedNode(t *testing.T, points []*enabledFailpoint) (_ *clustertest.Process, failure error) {
	for _, p := range points {
		isReached, err := admin.CallNode(t.Context(), p.cluster.Admin, p.node.ClientAddress, failpoint.IsReached, p.name)
		if isReached {
			return p.node, nil
		}
		failure = errors.Join(failure, cmp.Or(err, fmt.Errorf("%s has not reached it", p.node.Name)))
	}
	return nil, failure
}

func (p *enabledFailpoint) disable() { p.callMethod(failpoint.Disable) }

func formatValue(index, valueBytes int) string {
	return strings.Repeat(fmt.Sprintf("%07d,", index), valueBytes/8)
}

// loadKeys stores keyCount strings in slot id.
func loadKeys(t *testing.T, client *redis.ClusterClient, id slot.ID, keyCount, valueBytes int) {
	pipeline := client.Pipeline()
	for index := range keyCount {
		pipeline.Set(t.Context(), slot.MakeKey(id, fmt.Sprint("key", index)), formatValue(index, valueBytes), 0)
		if pipeline.Len() == 500 || index == keyCount-1 {
			_, err := pipeline.Exec(t.Context())
			require.NoError(t, err)
		}
	}
}

// requireKeys reads back what loadKeys has stored.
func requireKeys(t *testing.T, client *redis.ClusterClient, id slot.ID, keyCount, valueBytes int) {
	for first := 0; first < keyCount; first += 100 {
		var keys []string
		var expected []any
		for index := first; index < min(first+100, keyCount); index++ {
			keys, expected = append(keys, slot.MakeKey(id, fmt.Sprint("key", index))), append(expected, formatValue(index, valueBytes))
		}
		values, err := client.MGet(t.Context(), keys...).Result()
		require.NoError(t, err)
		require.Equal(t, expected, values)
	}
}

// waitUntilPurged waits until no replica has a record of an unfinished migration.
func waitUntilPurged(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	for _, node := range cluster.ListNodes() {
		clustertest.WaitUntil(t, node.Name+" has ended its migrations", func() error {
			migrations, err := admin.CallNode(context.Background(), cluster.Admin, node.ClientAddress, api.ListShardMigrations, api.Empty{})
			for _, status := range migrations {
				if !status.State.IsTerminal() {
					return fmt.Errorf("migration %d is %s", status.ID, status.State)
				}
			}
			return err
		})
	}
}

// verifyCluster requires one owner for each slot, equal replicas, and no key left behind.
func verifyCluster(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	waitUntilPurged(t, cluster)
	clustertest.RequireSuccess(t, "verify", "--seed", cluster.GetSeed())
}
