package driver

import (
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func (d *Driver) newStagingArea() *staging.Area {
	return staging.NewArea(d.lifetime, staging.Config{
		Shard: d.shard, Endpoint: d.config.Endpoint, Directory: d.config.Directory, Logger: d.config.Logger, OnFatal: d.config.OnFatal,
		CheckShard: d.checkShard, ListPeers: d.listPeers, HasImportEnded: d.hasImportEnded,
		CheckBulkWrite: d.checkBulkWrite, IsSpaceLow: d.isSpaceLow, Regulator: d.config.Regulator,
	})
}

// GetStagingArea returns the tables of this replica's imports.
func (d *Driver) GetStagingArea() *staging.Area { return d.staging }

func (d *Driver) listPeers() (addresses []string) {
	for _, peer := range d.listFollowers() {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

func (d *Driver) hasImportEnded(id staging.ImportID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.HasImportEnded(id.Epoch, id.FirstSlot)
}

func (d *Driver) pruneStagedByteCounters() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.staging.PruneStagedByteCounters(func(epoch api.Epoch) bool {
		_, isLive := d.state.GetImport(epoch)
		return isLive
	})
}
