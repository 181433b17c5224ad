package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
)

// viewTimeout bounds the delay that a silent node adds to the detection of a failover.
const viewTimeout = 3 * time.Second

// clusterView is the slot map of one node of a source cluster. A node that is cut off from its peers keeps an outdated one.
type clusterView struct {
	address string
	// shards are in slot order, and have their ConfigEpoch.
	shards  []*admin.Shard
	nodeIDs []string
	err     error
}

func (s *source) readView(ctx context.Context, address string) (view clusterView) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	view.address = address
	var nodes []clusterNode
	if view.shards, view.err = s.ReadAllShards(ctx, address); view.err != nil {
		return view
	} else if nodes, view.err = s.listClusterNodes(ctx, address); view.err != nil {
		return view
	}
	epochsByID := map[string]uint64{}
	for _, node := range nodes {
		// The line of a replica has the epoch of its primary.
		if view.nodeIDs = append(view.nodeIDs, node.id); node.hasAnyFlag("master") {
			epochsByID[node.id] = node.configEpoch
		}
	}
	for _, shard := range view.shards {
		shard.ConfigEpoch = epochsByID[shard.PrimaryID]
	}
	slices.SortFunc(view.shards, func(a, b *admin.Shard) int {
		return cmp.Compare(a.Slots.ListRanges()[0].First, b.Slots.ListRanges()[0].First)
	})
	return view
}

func (s *source) readViews(ctx context.Context, addresses []string) []clusterView {
	views := make([]clusterView, len(addresses))
	var readers sync.WaitGroup
	for index, address := range addresses {
		readers.Go(func() { views[index] = s.readView(ctx, address) })
	}
	readers.Wait()
	return views
}

// sumEpochs grows with each failover and each slot migration that the node has seen.
func (v clusterView) sumEpochs() (sum uint64) {
	for _, shard := range v.shards {
		sum += shard.ConfigEpoch * uint64(shard.Slots.Len())
	}
	return sum
}

// mergeViews returns the shards of the newest view, each with the primary that has the highest epoch in any view.
func mergeViews(views []clusterView) ([]*admin.Shard, error) {
	answered := slices.DeleteFunc(slices.Clone(views), func(view clusterView) bool { return view.err != nil })
	if len(answered) == 0 {
		return nil, views[0].err
	}
	newest := slices.MaxFunc(answered, func(a, b clusterView) int { return cmp.Compare(a.sumEpochs(), b.sumEpochs()) })
	shards := slices.Clone(newest.shards)
	for _, view := range answered {
		if !slices.ContainsFunc(view.nodeIDs, func(id string) bool { return slices.Contains(newest.nodeIDs, id) }) {
			return nil, fmt.Errorf("sources %s and %s belong to different clusters, expected one", view.address, newest.address)
		}
		for index, shard := range view.shards[:min(len(view.shards), len(shards))] {
			if shard.ConfigEpoch > shards[index].ConfigEpoch && shard.Slots == shards[index].Slots {
				shards[index] = shard
			}
		}
	}
	return shards, nil
}

// requireAgreement fails unless each of views has the primaries of shards.
func requireAgreement(views []clusterView, shards []*admin.Shard) error {
	for _, view := range views {
		if view.err != nil {
			return errors.Join(fmt.Errorf("source %s does not answer with a slot map, and may have replaced a primary; if it has not, remove it from --source", view.address), view.err)
		}
		for index, shard := range shards {
			if index >= len(view.shards) || view.shards[index].PrimaryID != shard.PrimaryID || view.shards[index].Slots != shard.Slots {
				return fmt.Errorf("source %s does not list %s as the primary of slots %s; %w", view.address, shard.Primary, shard.Slots, errNodesDisagree)
			}
		}
	}
	return nil
}
