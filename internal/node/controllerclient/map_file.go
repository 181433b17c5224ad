package controllerclient

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	mapFileName = "map.json"
	mapFormat   = 1

	// The stored map is only a starting point, so it is written lazily. The delay grows with the
	// size of the map, which keeps the write rate of a node independent of the size of the cluster.
	minPersistDelay      = 500 * time.Millisecond
	persistDelayPerShard = 100 * time.Millisecond
	// Moved slots wait longer: their former owners redirect, and every node would write at every migration.
	slotPersistDelay = 5 * time.Minute
)

func (a *agent) persistMap(ctx context.Context) error {
	view := a.config.View
	changed, membersChanged := view.GetChangeSignal(), view.GetMemberChangeSignal()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(slotPersistDelay/2 + rand.N(slotPersistDelay)):
		case <-membersChanged:
			sleepWithJitter(ctx, max(minPersistDelay, time.Duration(len(view.ListShardIDs()))*persistDelayPerShard))
		}
		select {
		case <-changed:
			changed, membersChanged = view.GetChangeSignal(), view.GetMemberChangeSignal()
			a.saveMap()
		default:
		}
	}
	return nil
}

func (a *agent) getMapPath() string { return filepath.Join(a.config.Directory, mapFileName) }

// SaveMap stores view for the next start of the node in directory. Concurrent calls leave the newest map.
func SaveMap(directory string, view *topology.View) error {
	view.SaveMutex.Lock()
	defer view.SaveMutex.Unlock()
	return fsutil.WriteStateFile(filepath.Join(directory, mapFileName), mapFormat, view.Export())
}

// saveMap and loadMap only log errors, because the controller can send the map again.
func (a *agent) saveMap() {
	if err := SaveMap(a.config.Directory, a.config.View); err != nil {
		a.config.Logger.Error("cannot save the routing map", "error", err)
	}
}

func (a *agent) loadMap() {
	var stored api.MapUpdate
	err := fsutil.ReadStateFile(a.getMapPath(), mapFormat, &stored)
	if err == nil && stored.ClusterID == a.identity.ClusterID {
		a.config.View.Merge(stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		a.config.Logger.Error("ignoring the stored routing map", "cluster_id", stored.ClusterID, "error", err)
	}
}
