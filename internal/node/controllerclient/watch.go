package controllerclient

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	mapFileName = "map.json"
	mapFormat   = 1

	// After one to two watchTimeout of silence the agent tries another controller.
	watchTimeout      = api.KeepaliveInterval * 3 / 2
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
	// pushTimeout exceeds the 100 ms for which a controller may delay an update.
	pushTimeout = 250 * time.Millisecond

	// The stored map is only a starting point, so it is written lazily. The delay grows with the
	// size of the map, which keeps the write rate of a node independent of the size of the cluster.
	minPersistDelay      = 500 * time.Millisecond
	persistDelayPerShard = 100 * time.Millisecond
	// Moved slots wait longer: their former owners redirect, and every node would write at every migration.
	slotPersistDelay = 5 * time.Minute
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
	stream, err := a.config.Endpoint.DialMessageStream(ctx, address, api.WatchStream)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	request, err := json.Marshal(api.WatchRequest{Version: a.config.View.GetVersion()})
	if err != nil {
		return err
	}
	stream.Send([][]byte{append(request, '\n')})
	if err := stream.Flush(); err != nil {
		return err
	}
	watch, done := &mapWatch{stream: stream}, make(chan struct{})
	defer close(done)
	a.watch.Store(watch)
	go watch.closeWhenSilent(done)
	for decoder := json.NewDecoder(stream); ; watch.hasReceived.Store(true) {
		var update api.MapUpdate
		if err := decoder.Decode(&update); err != nil {
			return err
		}
		a.config.View.Merge(update)
		watch.isEstablished.Store(true)
	}
}

// mapWatch is an open map stream. It has no read deadline, because moving one wakes a second thread at each update.
type mapWatch struct {
	stream      *transport.MessageStream
	hasReceived atomic.Bool
	// isEstablished is set after the first update, which may hold the whole map.
	isEstablished atomic.Bool
}

func (w *mapWatch) closeWhenSilent(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(watchTimeout):
		}
		if !w.hasReceived.Swap(false) {
			w.stream.Close()
		}
	}
}

// switchController makes watchMap go on to the next controller replica.
func (a *agent) switchController() {
	if watch := a.watch.Load(); watch != nil {
		watch.stream.Close()
	}
}

// switchControllerUnlessPushed closes an established map stream unless the view reaches version within pushTimeout.
func (a *agent) switchControllerUnlessPushed(version uint64) {
	if watch := a.watch.Load(); watch != nil && watch.isEstablished.Load() && a.config.View.GetVersion() < version {
		time.AfterFunc(pushTimeout, func() {
			if a.config.View.GetVersion() < version {
				watch.stream.Close()
			}
		})
	}
}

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
