package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// slotsPerRound bounds the pages of keys that are held at once.
const slotsPerRound = 64

// minPauseDuration is how long a source must accept no write to count as paused. Redis does not report its pause.
const minPauseDuration = 3 * time.Second

var errPartlyReleased = errors.New("an interrupted command has opened some slots to clients; " +
	"'slotkv import release' without --dir opens the others as they are, and a complete copy needs FLUSHALL on every shard and a new import")

// prepareRelease compares both sides and restores the expiry times. It fails if the source accepts a write before its end.
func (l *liveImport) prepareRelease(ctx context.Context, scripts *scriptCollector) error {
	// The deletions of the backlog need no check.
	if _, err := l.waitForZeroLag(ctx); err != nil {
		return err
	}
	for _, f := range l.followers {
		f.runLocked(func() { f.checksDeletions = true })
	}
	writeCount, err := l.waitForZeroLag(ctx)
	pausedAt := time.Now()
	if err != nil {
		return err
	} else if err := l.compareAtZeroLag(ctx, writeCount); err != nil {
		return err
	} else if err := scripts.reportGaps(ctx, l.followers); err != nil {
		return err
	} else if err := clock.Sleep(ctx, minPauseDuration-time.Since(pausedAt)); err != nil {
		return err
	} else if err := l.requireNoWrites(ctx, writeCount); err != nil {
		return err
	} else if err := l.prepareFencedSlots(ctx, false); err != nil {
		return err
	}
	return l.requireNoWrites(ctx, writeCount)
}

// openSlots saves the checkpoints and the change to the plan that a later run needs if only some slots are released.
func (l *liveImport) openSlots(ctx context.Context, change func(*plan)) error {
	for _, f := range l.followers {
		if err := f.saveState(func(*followerState) {}); err != nil {
			return err
		}
	}
	if err := l.plan.saveChange(change); err != nil {
		return err
	}
	return l.releaseSlots(ctx, l.plan.ImportID, slot.NewFullSet().Subtract(l.releasedSlots))
}

// compareAtZeroLag fails if the sides differ, or if the source has accepted a write since waitForZeroLag returned writeCount.
func (l *liveImport) compareAtZeroLag(ctx context.Context, writeCount int64) error {
	shards, err := l.checkSourceShards(ctx)
	if err != nil {
		return err
	}
	// A router tries the replicas after a network error, and a standalone replica answers from outdated data.
	var primaries []*admin.Shard
	for _, shard := range shards {
		primaries = append(primaries, &admin.Shard{Primary: shard.Primary, Slots: shard.Slots})
	}
	c := &comparer{source: newBulkRouter(&l.source.Pool, primaries, l.reporter.StallTimeout), destination: l.router, reporter: l.reporter, releasedSlots: l.releasedSlots}
	compareErr := runConcurrently(ctx, l.followers, len(l.followers), func(ctx context.Context, f *follower) error {
		f.setPhase("comparing", 0)
		return c.compareShard(ctx, f.getPrimary(), f.slots, func(fraction float64) { f.setPhase("comparing", fraction) })
	})
	if err := l.requireNoWrites(ctx, writeCount); err != nil || compareErr != nil {
		return cmp.Or(err, compareErr)
	} else if err := l.saveDifferingSlots(c); err != nil {
		return err
	} else if err := c.sendCounterUpdates(ctx); err != nil {
		return err
	}
	if l.Repairs && c.differenceCount > 0 && c.differenceCount <= maxRepairedKeyCount {
		if err := c.repairKeys(ctx, &l.plan); err != nil {
			return err
		} else if err := l.requireNoWrites(ctx, writeCount); err != nil {
			return err
		} else if err := l.saveDifferingSlots(c); err != nil {
			return err
		}
	}
	if c.differenceCount > 0 {
		return fmt.Errorf("the comparison found %d differences; --repair copies up to %d such keys from the source, and --restart takes new snapshots",
			c.differenceCount, maxRepairedKeyCount)
	}
	return l.reporter.checkSkipped()
}

func (l *liveImport) saveDifferingSlots(c *comparer) error {
	return l.plan.saveChange(func(p *plan) { p.DifferingSlots = c.differingSlots })
}

// checkSourceShards returns the source's shards if they are those of the plan, and hold all of its keys.
func (l *liveImport) checkSourceShards(ctx context.Context) ([]*admin.Shard, error) {
	shards, err := l.source.listVerifiedShards(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.source.requireNoSentinel(ctx, shards); err != nil {
		return nil, err
	}
	return shards, l.setPrimaries(shards)
}

// requireNoWrites fails if waitForZeroLag no longer returns writeCount, or if a node that is not followed may have keys.
func (l *liveImport) requireNoWrites(ctx context.Context, writeCount int64) error {
	if _, err := l.checkSourceShards(ctx); err != nil {
		return err
	}
	laterWriteCount, err := l.waitForZeroLag(ctx)
	if err == nil && laterWriteCount != writeCount {
		return errors.New("the source accepted writes during the comparison or after it; pause its writes and repeat the command")
	}
	return err
}

// waitForZeroLag returns the sum of the followers' write counts, once each has applied all that its primary had at the call.
func (l *liveImport) waitForZeroLag(ctx context.Context) (int64, error) {
	var writeCount atomic.Int64
	err := runConcurrently(ctx, l.followers, len(l.followers), func(ctx context.Context, f *follower) error {
		var targetOffset, targetGeneration int64
		for {
			if state := f.getState(); state.Generation != targetGeneration || targetGeneration == 0 {
				targetOffset, targetGeneration, _ = f.readSourceOffset(ctx) // The progress shows a failure.
			} else if state.IsSnapshotLoaded && state.AppliedOffset >= targetOffset {
				f.runLocked(func() { writeCount.Add(f.writeCount) })
				return nil
			} else if _, _, err := f.readSourceOffset(ctx); err != nil {
				targetGeneration = 0 // A new primary may never reach targetOffset.
			}
			if err := clock.Sleep(ctx, spoolSyncInterval); err != nil {
				return err
			}
		}
	})
	return writeCount.Load(), err
}

// destinationKey is an entry of IMPORTSLOT KEYS.
type destinationKey struct {
	name                  []byte
	expireAtMillis        int64
	mayHaveExpiringFields bool
}

// visitDestinationKeys passes all keys but the markers to visit. Unlike SCAN, it misses none while slots move.
func visitDestinationKeys(ctx context.Context, router *bulkRouter, slots slot.Set, visit func([]destinationKey) error) error {
	makeRequest := func(id slot.ID, cursor int64) request {
		return newRequest(id, "IMPORTSLOT", "KEYS", slot.MakeKey(id, markerPrefix), formatInt(cursor))
	}
	for ids := range slices.Chunk(slices.Collect(slots.All()), slotsPerRound) {
		var requests []request
		for _, id := range ids {
			requests = append(requests, makeRequest(id, 0))
		}
		for len(requests) > 0 {
			replies, err := router.doAll(ctx, requests)
			if err != nil {
				return err
			}
			var keys []destinationKey
			var continuations []request
			for index, reply := range replies {
				if cursor := reply.Elements[0].Integer; cursor != 0 {
					continuations = append(continuations, makeRequest(requests[index].slot, cursor))
				}
				for fields := range slices.Chunk(reply.Elements[1:], 3) {
					keys = append(keys, destinationKey{fields[0].Bytes, fields[1].Integer, fields[2].Integer != 0})
				}
			}
			if requests = continuations; len(keys) > 0 {
				if err := visit(keys); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func newFieldExpiryRequest(key []byte, names []string) request {
	return newKeyRequest("HPEXPIRETIME", key, append([]string{"FIELDS", formatInt(len(names))}, names...)...)
}

// scanNames passes the fields of HSCAN or the members of SSCAN to visit, in pages that are not empty.
// The elements of a page, values included, exceed maxPageBytes only if it has one name.
func scanNames(ctx context.Context, router *bulkRouter, commandName string, key []byte, visit func(names []string) error) error {
	stride := 1
	if commandName == "HSCAN" {
		stride = 2
	}
	for cursor := "0"; ; {
		replies, err := router.doAll(ctx, []request{newKeyRequest(commandName, key, cursor, "COUNT", formatInt(pageElementCount))})
		if err != nil {
			return err
		}
		var elements []resp.Value
		if cursor, elements, err = splitScanReply(replies[0]); err != nil {
			return err
		}
		var names []string
		pageBytes := 0
		for group := range slices.Chunk(elements, stride) {
			groupBytes := 0
			for _, element := range group {
				groupBytes += len(element.Bytes)
			}
			if len(names) > 0 && pageBytes+groupBytes > maxPageBytes {
				if err := visit(names); err != nil {
					return err
				}
				names, pageBytes = nil, 0
			}
			names, pageBytes = append(names, string(group[0].Bytes)), pageBytes+groupBytes
		}
		if len(names) > 0 {
			err = visit(names)
		}
		if err != nil || cursor == "0" {
			return err
		}
	}
}

func splitScanReply(reply resp.Value) (cursor string, elements []resp.Value, err error) {
	if len(reply.Elements) != 2 {
		return "", nil, fmt.Errorf("a scan reply has %d elements, expected 2", len(reply.Elements))
	}
	return string(reply.Elements[0].Bytes), reply.Elements[1].Elements, nil
}
