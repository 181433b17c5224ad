package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const maxConcurrentShardCalls = 64

// UpgradeStatus describes the cluster versions of all Raft groups.
type UpgradeStatus struct {
	// HeldVersion is 0 without a hold.
	HeldVersion       clusterversion.Version `json:"held_version"`
	ControllerVersion clusterversion.Version `json:"controller_version"`
	Shards            []ShardVersion         `json:"shards"`

	// catalog is the merge of the shards' copies.
	catalog catalog.Catalog
}

// ShardVersion is the answer of a shard's leader.
type ShardVersion struct {
	ID          api.ShardID            `json:"id"`
	Version     clusterversion.Version `json:"version"`
	HeldVersion clusterversion.Version `json:"held_version"`
	// Error is set instead of both versions if the leader has not answered.
	Error string `json:"error,omitempty"`

	catalog catalog.Catalog
}

// GetUpgradeStatus asks the controllers and the leader of each shard.
func (c *Client) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	return c.exchangeWithShards(ctx, nil)
}

// exchangeWithShards has each shard commit the revisions of merged that it lacks.
func (c *Client) exchangeWithShards(ctx context.Context, merged catalog.Catalog) (UpgradeStatus, error) {
	cluster, err := CallController(ctx, c, api.GetClusterStatus, api.Empty{})
	if err != nil {
		return UpgradeStatus{}, err
	} else if !cluster.IsFormed {
		return UpgradeStatus{}, errors.New("the cluster has not assigned its slots yet")
	}
	status := UpgradeStatus{ControllerVersion: cluster.ControllerClusterVersion}
	status.Shards = concurrent.Map(cluster.Shards, maxConcurrentShardCalls, func(shard api.ShardStatus) ShardVersion {
		if shard.Leader == "" {
			return ShardVersion{ID: shard.ID, Error: "it has no leader"}
		}
		committed, err := CallNode(ctx, c, shard.Leader, api.MergeShardCatalog, api.MergeCatalogRequest{Shard: shard.ID, Catalog: merged})
		var health api.MemberHealth
		if err == nil {
			health, err = CallNode(ctx, c, shard.Leader, api.GetMemberHealth, api.HealthRequest{})
		}
		if err != nil {
			return ShardVersion{ID: shard.ID, Error: err.Error()}
		}
		return ShardVersion{ID: shard.ID, Version: health.ClusterVersion, HeldVersion: catalog.Upgrade.DecodeValue(committed).HeldVersion, catalog: committed}
	})
	for _, shard := range status.Shards {
		status.catalog = status.catalog.Merge(shard.catalog)
	}
	status.HeldVersion = catalog.Upgrade.DecodeValue(status.catalog).HeldVersion
	return status, nil
}

// waitForShards repeats exchangeWithShards until every shard has answered, or until deadline.
func (c *Client) waitForShards(ctx context.Context, merged catalog.Catalog, deadline time.Time) (UpgradeStatus, error) {
	for {
		status, err := c.exchangeWithShards(ctx, merged)
		index := slices.IndexFunc(status.Shards, func(shard ShardVersion) bool { return shard.Error != "" })
		if err != nil || index < 0 {
			return status, err
		} else if silent := status.Shards[index]; time.Now().After(deadline) {
			return status, fmt.Errorf("shard %d does not answer: %s; repeat the command once it serves", silent.ID, silent.Error)
		}
		if err := clock.Sleep(ctx, catalogPollInterval); err != nil {
			return status, err
		}
	}
}

// findCommonVersion fails if the groups differ, or are too old for a hold.
func (s UpgradeStatus) findCommonVersion() (clusterversion.Version, error) {
	for _, shard := range s.Shards {
		if shard.Version != s.ControllerVersion {
			return 0, fmt.Errorf("shard %d has cluster version %d, and the controllers %d; no group can switch back, so finish the upgrade",
				shard.ID, shard.Version, s.ControllerVersion)
		}
	}
	if s.ControllerVersion < clusterversion.MinPeer {
		return 0, fmt.Errorf("the cluster %w", clusterversion.ErrOldPeer)
	}
	return s.ControllerVersion, nil
}

// HoldVersion keeps every Raft group at the cluster version that they all have.
func (c *Client) HoldVersion(ctx context.Context, timeout time.Duration) (UpgradeStatus, error) {
	deadline := time.Now().Add(timeout)
	status, err := c.waitForShards(ctx, nil, deadline)
	if err != nil {
		return status, err
	}
	version, err := status.findCommonVersion()
	if err != nil {
		return status, err
	}
	status, err = c.storeHold(ctx, status, catalog.VersionHold{HeldVersion: version}, deadline)
	if err != nil {
		return status, err
	}
	if final, err := status.findCommonVersion(); err != nil || final != version {
		return status, errors.Join(fmt.Errorf("a group has left cluster version %d before the hold reached it; run 'slotkv upgrade release'", version), err)
	}
	return status, nil
}

// ReleaseVersion ends the hold, if there is one.
func (c *Client) ReleaseVersion(ctx context.Context, timeout time.Duration) (UpgradeStatus, error) {
	deadline := time.Now().Add(timeout)
	status, err := c.waitForShards(ctx, nil, deadline)
	if err != nil {
		return status, err
	}
	return c.storeHold(ctx, status, catalog.VersionHold{}, deadline)
}

// storeHold writes to the shards first. A controller of release 0.6.0 refuses the section, but adopts it from a shard, as each later leader does.
func (c *Client) storeHold(ctx context.Context, status UpgradeStatus, hold catalog.VersionHold, deadline time.Time) (UpgradeStatus, error) {
	change := catalog.Upgrade.NewChange(status.catalog, hold)
	changed, err := status.catalog.ApplyChange(change, time.Now())
	if err != nil {
		return status, err
	}
	if _, err := c.waitForShards(ctx, changed, deadline); err != nil {
		return status, err
	}
	_, err = EditCatalog(ctx, c, catalog.Upgrade, time.Until(deadline), func(catalog.VersionHold) (catalog.VersionHold, error) { return hold, nil })
	if err != nil && !strings.Contains(err.Error(), "the catalog has no section") {
		return status, err
	}
	status, err = c.waitForShards(ctx, nil, deadline)
	if err == nil && status.HeldVersion != hold.HeldVersion {
		err = errors.New("another command has changed the hold; see 'slotkv upgrade status'")
	}
	return status, err
}
