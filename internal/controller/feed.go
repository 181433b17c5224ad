package controller

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/admission"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxFeedLength bounds the retained deltas. A watcher that is further behind gets the whole map.
	maxFeedLength = 1024
	// watchTimeout disconnects a watcher that sends no request or accepts no update.
	watchTimeout = 30 * time.Second
	// minPushInterval lets a burst of updates share one write and one wakeup of the watcher.
	minPushInterval = 5 * time.Millisecond
	maxRequestBytes = 1 << 10
)

var keepaliveLine = encodeLine(api.MapUpdate{})

func encodeLine[Message api.MapUpdate | api.ControllerMessage](message Message) []byte {
	line, err := json.Marshal(message)
	if err != nil {
		panic(err) // Both hold only strings and integers.
	}
	return append(line, '\n')
}

// writeOrClose may run concurrently, because a connection does not interleave its writes.
func writeOrClose(connection net.Conn, lines []byte) (isWritten bool) {
	err := connection.SetWriteDeadline(time.Now().Add(watchTimeout))
	if err == nil {
		_, err = connection.Write(lines)
	}
	if err != nil {
		connection.Close()
	}
	return err == nil
}

// feed holds the recent map updates, each encoded once for all watchers.
type feed struct {
	exportMap func() api.MapUpdate
	// nodeTraffic precedes all work that is done once for each node, so that Raft's messages and timers never wait for it.
	nodeTraffic admission.LowPriority

	mutex   sync.Mutex
	version uint64
	// lines are the deltas that produced the last len(lines) versions.
	lines        [][]byte
	changed      chan struct{}
	watcherCount atomic.Int64

	// completeMutex makes the watchers that need the whole map share one encoding.
	completeMutex   sync.Mutex
	completeVersion uint64
	completeLine    []byte
}

func newFeed(exportMap func() api.MapUpdate) *feed {
	return &feed{exportMap: exportMap, changed: make(chan struct{})}
}

// publish takes the update that follows the previous one, or a complete update.
func (f *feed) publish(update api.MapUpdate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if update.IsComplete {
		f.lines = nil
	} else {
		// Readers hold subslices, so elements are never overwritten.
		f.lines = append(f.lines[max(len(f.lines)+1-maxFeedLength, 0):], encodeLine(update))
	}
	f.version = update.Version
	close(f.changed)
	f.changed = make(chan struct{})
}

// getChanged returns a channel that is closed at the next update.
func (f *feed) getChanged() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changed
}

// readAfter returns the lines that bring a watcher from version to newVersion, and a channel that
// is closed when there are more. A watcher that is ahead of this replica gets nothing.
func (f *feed) readAfter(version uint64) (lines [][]byte, newVersion uint64, changed <-chan struct{}) {
	f.mutex.Lock()
	lines, newVersion, changed = f.lines, f.version, f.changed
	f.mutex.Unlock()
	if version >= newVersion {
		return nil, version, changed
	}
	if missingCount := newVersion - version; missingCount <= uint64(len(lines)) {
		return lines[len(lines)-int(missingCount):], newVersion, changed
	}
	f.completeMutex.Lock()
	defer f.completeMutex.Unlock()
	if f.completeVersion < newVersion {
		update := f.exportMap()
		f.completeVersion, f.completeLine = update.Version, encodeLine(update)
	}
	return [][]byte{f.completeLine}, f.completeVersion, changed
}

// pushUpdates sends the updates after version until a write fails or ctx ends. This replica may be cut off from its
// leader; the watcher finds that out from the versions in its heartbeat replies.
// It returns the last version that it has sent.
func (f *feed) pushUpdates(ctx context.Context, connection net.Conn, version uint64) uint64 {
	f.watcherCount.Add(1)
	defer f.watcherCount.Add(-1)
	for ctx.Err() == nil {
		f.nodeTraffic.YieldProcessor()
		lines, newVersion, changed := f.readAfter(version)
		version = newVersion
		if len(lines) > 0 {
			if !writeOrClose(connection, joinLines(lines)) {
				return version
			}
			time.Sleep(max(minPushInterval, time.Duration(f.watcherCount.Load())*api.PushDelayPerWatcher))
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(api.KeepaliveInterval):
			if !writeOrClose(connection, keepaliveLine) {
				return version
			}
		}
	}
	return version
}

// joinLines does not copy a single line, which may be the whole map.
func joinLines(lines [][]byte) []byte {
	if len(lines) == 1 {
		return lines[0]
	}
	return slices.Concat(lines...)
}
