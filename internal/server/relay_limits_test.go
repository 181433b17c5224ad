package server

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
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
	admin := &silentAdmin{}
	s := startTestShard(t, Config{Admin: admin})
	for range 2 * maxRelayedCount {
		client := s.connect()
		client.send("PING", "SLOTKV CONTROLLER "+api.ListMigrations.Name()+" {}")
		client.requireReplies("+PONG")
	}
	waitUntil(t, "the reports have started", func() bool { return admin.reportCount.Load() >= maxRelayedCount })
	s.connect().requireExchange("SLOTKV CONTROLLER "+api.CancelMigration.Name()+" {}", "$2 {}")
	require.LessOrEqual(t, int(admin.reportCount.Load()), maxRelayedCount)
}

func TestRelayedCommandsWithoutKeysAreBounded(t *testing.T) {
	follower := startTestShard(t, Config{}).findFollowers()[0]
	client, calls := dialTestClient(t, follower.address), follower.server.relays.keylessCommands
	for range maxRelayedCount {
		calls.acquire(t.Context())
	}
	client.requireExchange("DBSIZE", "-"+errRelayLimit.Error())
	calls.release()
	// DBSIZE reads every slot, which can exceed the timeout of the call under the race detector.
	exists := "SCRIPT EXISTS " + strings.Repeat("0", 40)
	client.requireExchange(exists, "*1 :0", exists, "*1 :0")
}
