package server

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/admin"
)

// silentAdmin answers no report.
type silentAdmin struct {
	failingAdmin
	reportCount atomic.Int32
}

func (a *silentAdmin) CallController(ctx context.Context, method string, request []byte) ([]byte, error) {
	if method == api.ListMigrations.Name() {
		a.reportCount.Add(1)
		defer a.reportCount.Add(-1)
		<-ctx.Done()
	}
	return request, ctx.Err()
}

func TestPolledReportsAreBoundedAndExcludeNoOperator(t *testing.T) {
	caller := &silentAdmin{}
	s := startTestShard(t, Config{Admin: caller})
	for range 2 * admin.MaxRelayedCount {
		client := s.connect()
		client.send("PING", "SLOTKV CONTROLLER "+api.ListMigrations.Name()+" {}")
		client.requireReplies("+PONG")
	}
	waitUntil(t, "the reports have started", func() bool { return caller.reportCount.Load() >= admin.MaxRelayedCount })
	s.connect().requireExchange("SLOTKV CONTROLLER "+api.CancelMigration.Name()+" {}", "$2 {}")
	require.LessOrEqual(t, int(caller.reportCount.Load()), admin.MaxRelayedCount)
}

func TestRelayedCommandsWithoutKeysAreBounded(t *testing.T) {
	follower := startTestShard(t, keylessConfig).findFollowers()[0]
	client, calls := dialTestClient(t, follower.address), follower.server.keylessCalls
	for range admin.MaxRelayedCount {
		require.NoError(t, calls.Acquire(t.Context(), 1))
	}
	client.requireExchange("DBSIZE", "-"+admin.ErrRelayLimit.Error())
	calls.Release(1)
	// DBSIZE reads every slot, which can exceed the timeout of the call under the race detector.
	exists := "SCRIPT EXISTS " + strings.Repeat("0", 40)
	client.requireExchange(exists, "*1 :0", exists, "*1 :0")
}
