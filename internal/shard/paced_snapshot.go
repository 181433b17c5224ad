package shard

import (
	"context"
	"io"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/storage"
)

// pacedSnapshot rebuilds a replica at the rate that the clients of this node tolerate.
type pacedSnapshot struct {
	*storage.Snapshot
	assignRate transfer.RateSource
}

func (s pacedSnapshot) WriteTo(writer io.Writer) (int64, error) {
	if s.assignRate == nil {
		return s.Snapshot.WriteTo(writer)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return s.Snapshot.WriteTo(transfer.StartFlow(ctx, pacing.MaxRate, s.assignRate).PaceWriter(ctx, writer))
}
