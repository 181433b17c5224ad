package snapshotservice

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxRelayedReadBytes keeps a poll well within the client memory of a small node.
const maxRelayedReadBytes = 2 << 20

type relayedCall struct {
	operation *api.ObjectOperation
	data      []byte
}

// relayStore is the objectstore.Store of a job whose node cannot reach the backup. The polling client
// runs its operations, one at a time.
type relayStore struct {
	// turn is held from a call until its result.
	turn    chan struct{}
	calls   chan relayedCall
	results chan api.ObjectResult
}

func newRelayStore() relayStore {
	return relayStore{make(chan struct{}, 1), make(chan relayedCall), make(chan api.ObjectResult, 1)}
}

func (r relayStore) deliverResult(result api.ObjectResult) {
	select {
	case r.results <- result:
	default:
	}
}

// relayCall keeps the turn if it is canceled while a result is due, because the next call would
// take that result for its own. Such a cancellation ends the job.
func (r relayStore) relayCall(ctx context.Context, call relayedCall) ([]byte, error) {
	select {
	case r.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case r.calls <- call:
	case <-ctx.Done():
		<-r.turn
		return nil, ctx.Err()
	}
	select {
	case result := <-r.results:
		if <-r.turn; result.Error != "" {
			return nil, errors.New(result.Error)
		}
		return result.Data, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r relayStore) Put(ctx context.Context, name string, data []byte) error {
	_, err := r.relayCall(ctx, relayedCall{&api.ObjectOperation{Name: name, IsPut: true, Checksum: xxh3.Hash(data)}, data})
	return err
}

func (r relayStore) Read(ctx context.Context, name string, offset, length int64) (data []byte, _ error) {
	for length == objectstore.ToEnd || int64(len(data)) < length {
		operation := api.ObjectOperation{Name: name, Offset: offset + int64(len(data)), Length: maxRelayedReadBytes}
		if length != objectstore.ToEnd {
			operation.Length = min(operation.Length, length-int64(len(data)))
		}
		piece, err := r.relayCall(ctx, relayedCall{operation: &operation})
		if data = append(data, piece...); err != nil || int64(len(piece)) < operation.Length {
			return data, err
		}
	}
	return data, nil
}
