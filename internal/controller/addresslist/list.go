// Package addresslist keeps the addresses of the controllers for one process, across replacements and restarts.
//
// Only the controllers' leader changes a list. The lists of other processes merely help to find that leader, so lists
// need no version, which controllers that have lost their state could not continue.
package addresslist

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	fileName   = "controllers.json"
	fileFormat = 1
	// hintTimeout and leaderTimeout bound the two steps of FindGroup.
	hintTimeout    = time.Second
	leaderTimeout  = 2 * time.Second
	saveRetryDelay = 5 * time.Second
)

// storedList is valid while the process is started with Configured. So an operator's later edit takes precedence.
type storedList struct {
	Configured []string `json:"configured"`
	Addresses  []string `json:"addresses"`
}

// List is safe for concurrent use. The slices that it returns are read-only.
type List struct {
	endpoint   *transport.Endpoint
	group      *transport.Group
	configured []string
	path       string
	logger     *slog.Logger

	mutex sync.Mutex
	// learned is the last list of a leader, or nil.
	learned []string
	changed chan struct{}
	saveDue chan struct{}
}

// New returns a list of the configured addresses, and serves it on endpoint. It does not access directory.
func New(endpoint *transport.Endpoint, configured []string, directory string, logger *slog.Logger) *List {
	l := &List{
		endpoint: endpoint, group: endpoint.NewGroup(configured), configured: configured, path: filepath.Join(directory, fileName),
		logger: logger, changed: make(chan struct{}), saveDue: make(chan struct{}, 1),
	}
	api.ListKnownControllers.Handle(endpoint, func(context.Context, api.Empty) ([]string, error) { return l.GetAddresses(), nil })
	return l
}

// AreEqual ignores the order of the addresses.
func AreEqual(first, second []string) bool {
	return slices.Equal(Merge(first), Merge(second))
}

// Merge returns the sorted union of lists.
func Merge(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// GetGroup returns a client of the controllers that follows the list.
func (l *List) GetGroup() *transport.Group { return l.group }

// GetAddresses returns the current addresses.
func (l *List) GetAddresses() []string { return l.group.GetAddresses() }

// GetChangeSignal returns a channel that is closed at the next change of the addresses.
func (l *List) GetChangeSignal() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changed
}

// AdoptAddresses takes the list of the controllers' leader, and ignores an empty one. It does not block.
func (l *List) AdoptAddresses(addresses []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(addresses) == 0 || AreEqual(addresses, l.GetAddresses()) {
		return
	}
	l.logger.Info("the controllers have changed", "controllers", addresses)
	l.group.SetAddresses(addresses)
	close(l.changed)
	l.learned, l.changed = addresses, make(chan struct{})
	concurrent.Signal(l.saveDue)
}

// LoadFile restores the list of the previous run. It only logs an error, because FindGroup can replace the file.
func (l *List) LoadFile() {
	var stored storedList
	err := fsutil.ReadStateFile(l.path, fileFormat, &stored)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			l.logger.Error("ignoring the stored addresses of the controllers", "error", err)
		}
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.learned = stored.Addresses
	if AreEqual(stored.Configured, l.configured) {
		l.group.SetAddresses(stored.Addresses)
	}
}

// SaveChanges stores each adopted list until ctx ends.
func (l *List) SaveChanges(ctx context.Context) error {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-l.saveDue:
		case <-retry:
		}
		err := fsutil.WriteStateFile(l.path, fileFormat, storedList{l.configured, l.GetAddresses()})
		if err != nil {
			l.logger.Error("cannot store the addresses of the controllers", "error", err)
			retry = time.After(saveRetryDelay)
		}
	}
}

// FindGroup asks the processes at hintAddresses for their lists. If one names an unknown controller, it adopts
// the list of the leader that it finds there. Otherwise it calls no controller, so an outage adds no load to them.
func (l *List) FindGroup(ctx context.Context, hintAddresses []string) {
	hints := concurrent.Map(hintAddresses, max(len(hintAddresses), 1), func(address string) []string {
		ctx, cancel := context.WithTimeout(ctx, hintTimeout)
		defer cancel()
		addresses, _ := api.ListKnownControllers.Call(ctx, l.endpoint, address, api.Empty{}) // An error leaves no hint.
		return addresses
	})
	l.mutex.Lock()
	candidates, known := Merge(append(hints, l.learned, l.configured)...), l.GetAddresses()
	l.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(address string) bool { return slices.Contains(known, address) })
	if len(candidates) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	addresses, _ := api.ListControllers.CallLeader(ctx, l.endpoint.NewGroup(candidates), api.Empty{}) // The caller repeats the search.
	l.AdoptAddresses(addresses)
}
