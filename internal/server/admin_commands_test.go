package server

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failingAdmin fails each call with the request as the text of its error.
type failingAdmin struct{}

func (failingAdmin) CallController(_ context.Context, _ string, request []byte) ([]byte, error) {
	return nil, errors.New(string(request) + " cause")
}

func (a failingAdmin) CallNode(ctx context.Context, method string, request []byte) ([]byte, error) {
	return a.CallController(ctx, method, request)
}

func TestErrorOfAMethodHasOneCode(t *testing.T) {
	client := startTestShard(t, Config{Admin: failingAdmin{}}).connect()
	for _, call := range []string{"SLOTKV NODE shard.forward ", "SLOTKV CONTROLLER method "} {
		client.requireExchange(
			call+"ERR", "-ERR cause",
			call+"OOM", "-OOM cause",
			call+"UNKNOWNOUTCOME", "-UNKNOWNOUTCOME cause",
			call+"TLS", "-ERR TLS cause",
			call+"unknown", "-ERR unknown cause",
		)
	}
}

func TestSlowLogOmitsTheRequestOfAMethod(t *testing.T) {
	client := startTestShard(t, Config{Admin: failingAdmin{}, SlowThreshold: time.Nanosecond}).connect()
	client.requireExchange("SLOTKV NODE backup.probe secret", "-ERR secret cause")
	entries := client.call("SLOWLOG GET")
	require.Contains(t, entries, "backup.probe")
	require.NotContains(t, entries, "secret")
}
