package standby

import (
	"bytes"
	"context"
	"errors"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

var errRoleEnded = errors.New("the cluster is being promoted")

// reserveCatalog makes the controllers refuse the changes of clients, and returns once every shard has logged the earlier ones.
func (c *cluster) reserveCatalog(ctx context.Context, standbyID uint64) error {
	_, err := admin.EditCatalog(ctx, c.client, catalog.Standby, stallTimeout, func(role catalog.StandbyRole) (catalog.StandbyRole, error) {
		if role.ID == standbyID && role.HasEnded {
			return role, errRoleEnded
		}
		return catalog.StandbyRole{ID: standbyID}, nil
	})
	return err
}

// applyCatalog gives the standby the sections that the primary had at the cut. It does nothing once the role has ended.
func (c *cluster) applyCatalog(ctx context.Context, standbyID uint64) error {
	for {
		if err := c.changeSections(ctx, standbyID); err == nil || !catalog.IsConflict(err) {
			return err
		}
	}
}

// changeSections reads the versions that it replaces before the new values, so it cannot undo the change of another follower.
func (c *cluster) changeSections(ctx context.Context, standbyID uint64) error {
	status, err := c.client.SyncCatalog(ctx)
	if err != nil || status.Catalog.GetStandbyID() != standbyID {
		return err
	}
	stored, err := c.runRequest(ctx, api.StandbyRequest{Step: api.StandbyStepRead, Slots: cutSlots}, nil)
	for name, revision := range stored.Catalog {
		if current := status.Catalog[name]; err == nil && !bytes.Equal(current.Value, revision.Value) {
			change := catalog.Change{Section: name, Value: revision.Value, PreviousVersion: current.Version, StandbyID: standbyID}
			_, err = c.client.ChangeCatalog(ctx, change, stallTimeout)
		}
	}
	return err
}
