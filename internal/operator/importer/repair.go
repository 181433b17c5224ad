package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	// maxRepairedKeyCount bounds the memory of the names. Beyond it, a new snapshot is about as fast.
	maxRepairedKeyCount = 100_000
	concurrentDumpCount = 16
)

// errValueSkipped means that the key is deleted at the destination, and reported as unsupported.
var errValueSkipped = errors.New("the value cannot be represented")

// repairKeys copies the keys that differ from the source, whose writes are paused, and compares them again.
func (c *comparer) repairKeys(ctx context.Context, plan *planFile) error {
	keys := c.differingKeys
	slices.SortFunc(keys, func(a, b []byte) int { return int(slot.HashKey(a)) - int(slot.HashKey(b)) })
	var slots slot.Set
	for _, key := range keys {
		slots.Add(slot.HashKey(key))
	}
	applier := newApplier(c.destination, markerPrefix+":repair", makeGeneration(0))
	if err := applier.beginSlots(ctx, slots, "SHARED"); err != nil {
		return err
	}
	loader := valueLoader{reporter: c.reporter, markerName: applier.markerName, replacesKeys: true, defersExpiry: true}
	loader.addUnit = func(key []byte, commands ...[][]byte) error { return applier.addUnit(ctx, key, commands...) }
	var copiedKeys [][]byte
	for _, key := range keys {
		if err := c.copyKey(ctx, &loader, key); err == nil {
			copiedKeys = append(copiedKeys, key)
		} else if !errors.Is(err, errValueSkipped) {
			return fmt.Errorf("repair key %.200q: %w", key, err)
		}
	}
	if err := applier.flush(ctx); err != nil {
		return err
	} else if err := plan.advanceEpoch(); err != nil {
		return err
	} else if err := deleteMarkers(ctx, c.destination, applier.markerName, slots); err != nil {
		return err
	}
	c.differingKeys, c.differingSlots, c.differenceCount = nil, slot.Set{}, 0
	// The source's clock decides what has expired, so one comparison covers one source shard.
	return runConcurrently(ctx, copiedKeys, concurrentDumpCount, func(ctx context.Context, key []byte) error { return c.compareKeys(ctx, [][]byte{key}) })
}

func (c *comparer) copyKey(ctx context.Context, loader *valueLoader, key []byte) error {
	replies, err := c.source.doAll(ctx, []request{newKeyRequest("PEXPIRETIME", key), newKeyRequest("DUMP", key)})
	if err != nil {
		return err
	} else if err := loader.addUnit(key, makeCommand("DEL", key)); err != nil || replies[1].Kind == resp.KindNull {
		return err
	}
	value, err := rdb.NewDecoder(replies[1].Bytes, math.MaxInt64)
	if errors.Is(err, rdb.ErrUnsupportedType) {
		c.reporter.reportSkipped(key, err.Error())
		return errValueSkipped
	} else if err != nil {
		return err
	}
	isLoaded, err := loader.loadValue(rdb.Entry{Key: key, ExpireAtMillis: max(replies[0].Integer, 0)}, value)
	if err == nil && !isLoaded {
		return errValueSkipped
	}
	return err
}
