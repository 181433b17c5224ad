// Package logtail merges the logs of all shards into one sequence, for the change feed and for a standby.
// See docs/design/change-log.md.
package logtail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A round reads about roundBytes, in pages of at least minPageBytes.
	roundBytes   = 16 << 20
	minPageBytes = 32 << 10
	// maxLead is how far a shard may be ahead of the slowest one, and still be read.
	maxLead = 500 * time.Millisecond
	// The timeout of a round grows while large pages or a slow archive exceed it.
	minTimeout         = time.Second
	maxTimeout         = 32 * time.Second
	maxConcurrentPages = 128

	never = hlc.Timestamp(math.MaxUint64)
)

// Cluster is the source of a Tail.
type Cluster interface {
	// GetOwner may be outdated, because any shard can read the archive.
	GetOwner(id slot.ID) api.ShardID
	// ReadLogPage calls api.ReadLogPage on the leader of request.Shard.
	ReadLogPage(ctx context.Context, request api.LogPageRequest) (api.LogPage, error)
}

// Tail is a position in the history of some slots. It is not safe for concurrent use.
type Tail struct {
	cluster    Cluster
	slots      slot.Set
	hasEffects bool
	timeout    time.Duration
	// through is the lowest of readThrough, which has one element for each slot.
	through     hlc.Timestamp
	readThrough []hlc.Timestamp
	// buffered are the changes after through that have been read, in order.
	buffered []changelog.Change
}

// New returns a tail of the changes that follow after, or the present if that is 0. Unless hasEffects, they hold only their events.
func New(cluster Cluster, slots slot.Set, after hlc.Timestamp, hasEffects bool) *Tail {
	return &Tail{
		cluster: cluster, slots: slots, hasEffects: hasEffects, timeout: minTimeout,
		through: after, readThrough: slices.Repeat([]hlc.Timestamp{after}, slot.Count),
	}
}

// GetThrough returns the timestamp up to which ReadChanges has returned every change.
func (t *Tail) GetThrough() hlc.Timestamp { return t.through }

// IsGap reports whether an error of ReadChanges is final.
func IsGap(err error) bool {
	_, isGap := errors.AsType[gapError](err)
	return isGap
}

type gapError string

func (e gapError) Error() string { return string(e) }

// pageRead is one call of a round.
type pageRead struct {
	request api.LogPageRequest
	// limit is the next position among the other slots of the shard. A page ends there, so that they are read together again.
	limit   hlc.Timestamp
	page    api.LogPage
	changes []changelog.Change
}

// ReadChanges reads one page from each shard that is due. It returns the next changes, ordered by timestamp, by slot and
// then as in the log. After an error that IsGap does not report, the caller pauses and calls it again.
func (t *Tail) ReadChanges(ctx context.Context) ([]changelog.Change, error) {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	reads := t.planReads()
	failures := concurrent.Map(reads, maxConcurrentPages, func(read *pageRead) (err error) {
		read.page, err = t.cluster.ReadLogPage(ctx, read.request)
		if read.page.Gap != "" {
			err = gapError(read.page.Gap)
		} else if err == nil {
			read.changes, err = changelog.DecodePage(&read.page, read.request.After)
		}
		return err
	})
	if t.timeout = max(t.timeout*7/8, minTimeout); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.timeout = min(2*t.timeout, maxTimeout)
	}
	var failure error
	for i, read := range reads {
		if failures[i] == nil {
			t.addPage(read)
		} else if read.request.After == t.through && !IsGap(failure) {
			failure = fmt.Errorf("shard %d: %w", read.request.Shard, failures[i])
		}
	}
	return t.takeClosedChanges(), failure
}

// planReads selects the slots of each shard that are furthest behind.
func (t *Tail) planReads() (reads []*pageRead) {
	readsByShard := map[api.ShardID]*pageRead{}
	for id := range t.slots.All() {
		owner, after := t.cluster.GetOwner(id), t.readThrough[id]
		read := readsByShard[owner]
		if read == nil {
			read = &pageRead{request: api.LogPageRequest{Shard: owner, After: never, HasEffects: t.hasEffects}, limit: never}
			readsByShard[owner], reads = read, append(reads, read)
		}
		switch request := &read.request; {
		case after < request.After:
			read.limit, request.After, request.Slots = request.After, after, slot.NewSet(id)
		case after == request.After:
			request.Slots.Add(id)
		default:
			read.limit = min(read.limit, after)
		}
	}
	for _, read := range reads {
		read.request.MaxBytes = max(roundBytes/max(len(reads), 4), minPageBytes)
	}
	return slices.DeleteFunc(reads, func(read *pageRead) bool { return read.request.After > t.through.AddDuration(maxLead) })
}

func (t *Tail) addPage(read *pageRead) {
	through := min(read.page.Through, read.limit)
	for id := range read.page.Slots.Intersect(read.request.Slots).All() {
		t.readThrough[id] = max(t.readThrough[id], through)
	}
	count := sort.Search(len(read.changes), func(i int) bool { return read.changes[i].Timestamp > through })
	t.buffered = append(t.buffered, read.changes[:count]...)
}

func (t *Tail) takeClosedChanges() (closed []changelog.Change) {
	isAtPresent := t.through == 0
	t.through = never
	for id := range t.slots.All() {
		t.through = min(t.through, t.readThrough[id])
	}
	// The present is one timestamp, from which any other tail would read the same changes.
	if isAtPresent && t.through != 0 {
		t.readThrough = slices.Repeat([]hlc.Timestamp{t.through}, slot.Count)
	}
	slices.SortStableFunc(t.buffered, func(a, b changelog.Change) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Slot, b.Slot))
	})
	count := sort.Search(len(t.buffered), func(i int) bool { return t.buffered[i].Timestamp > t.through })
	closed, t.buffered = t.buffered[:count:count], slices.Clone(t.buffered[count:])
	return closed
}
