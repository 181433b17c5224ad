package server

import (
	"context"
	"errors"
	"testing"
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
