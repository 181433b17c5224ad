package controllerclient

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	mapFileName = "map.json"
	mapFormat   = 1

	// watchTimeout is the silence after which the agent tries another controller.
	watchTimeout      = 2 * api.KeepaliveInterval
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond

	// The stored map is only a starting point, so it is written lazily. The delay grows with the
	// size of the map, which keeps the write rate of a node independent of the size of the cluster.
	minPersistDelay      = 500 * time.Millisecond
	persistDelayPerShard = 100 * time.Millisecond
)

// watchMap follows one controller replica at a time, starting with a random one.
func (a *agent) watchMap(ctx context.Context) error {
	delay := minReconnectDelay
	for index := rand.N(len(a.config.Controllers)); ; index++ {
		address := a.config.Controllers[index%len(a.config.Controllers)]
		startedAt := time.Now()
		err := a.receiveUpdates(ctx, address)
		a.watch.Store(nil)
		a.reportOutage()
		a.config.Logger.Debug("map stream ended", "controller", address, "error", err)
		if delay = min(2*delay, maxReconnectDelay); time.Since(startedAt) > api.HeartbeatInterval {
			delay = minReconnectDelay
		}
		if !sleepWithJitter(ctx, delay) {
			return nil
		}
	}
}

func (a *agent) receiveUpdates(ctx context.Context, address string) error {
	connection, err := a.config.Endpoint.DialStream(ctx, address, api.WatchStream)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := json.NewEncoder(connection).Encode(api.WatchRequest{Version: a.config.View.GetVersion()}); err != nil {
		return err
	}
	a.watch.Store(&connection)
	for decoder := json.NewDecoder(connection); ; {
		if err := connection.SetReadDeadline(time.Now().Add(watchTimeout)); err != nil {
			return err
		}
		var update api.MapUpdate
		if err := decoder.Decode(&update); err != nil {
			return err
		}
		a.config.View.Merge(update)
	}
}

// switchController makes watchMap go on to the next controller replica.
func (a *agent) switchController() {
	if connection := a.watch.Load(); connection != nil {
		(*connection).Close()
	}
}

func (a *agent) persistMap(ctx context.Context) error {
	changed := a.config.View.GetChangeSignal()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
		shardCount := len(a.config.View.ListShardIDs())
		sleepWithJitter(ctx, max(minPersistDelay, time.Duration(shardCount)*persistDelayPerShard))
		changed = a.config.View.GetChangeSignal()
		a.saveMap()
	}
}

func (a *agent) getMapPath() string { return filepath.Join(a.config.Directory, mapFileName) }

// saveMap and loadMap only log errors, because the controller can send the map again.
func (a *agent) saveMap() {
	if err := fsutil.WriteStateFile(a.getMapPath(), mapFormat, a.config.View.Export()); err != nil {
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
