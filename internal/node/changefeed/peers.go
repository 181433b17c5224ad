package changefeed

import (
	"context"
	"errors"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Peers implements logtail.Cluster for a node.
type Peers struct {
	View     *topology.View
	Endpoint *transport.Endpoint
}

// GetOwner implements logtail.Cluster.
func (p Peers) GetOwner(id slot.ID) api.ShardID {
	owner, _ := p.View.GetOwner(id)
	return owner.Shard
}

// ReadLogPage follows one redirect.
func (p Peers) ReadLogPage(ctx context.Context, request api.LogPageRequest) (api.LogPage, error) {
	first, _ := request.Slots.FindNext(0)
	page, err := api.ReadLogPage.Call(ctx, p.Endpoint, p.View.LocatePeer(first), request)
	if remote, isRemote := errors.AsType[*transport.Error](err); isRemote && remote.Leader != "" {
		return api.ReadLogPage.Call(ctx, p.Endpoint, remote.Leader, request)
	}
	return page, err
}
