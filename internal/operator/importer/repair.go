package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const repairMarkerName = markerPrefix + ":repair"

// errValueSkipped means that the key is deleted at the destination, and reported as unsupported.
var errValueSkipped = errors.New("the value cannot be represented")

// repairKeys copies differingKeys from the source, whose writes are paused.
func (f *follower) repairKeys(ctx context.Context) error {
	keys := f.differingKeys
	if len(keys) == 0 {
		return nil
	}
	slices.SortFunc(keys, func(a, b []byte) int { return int(slot.HashKey(a)) - int(slot.HashKey(b)) })
	applier := f.newApplier(repairMarkerName, time.Now().UnixMicro())
	loader := valueLoader{reporter: f.reporter, markerName: applier.markerName, replacesKeys: true}
	loader.addUnit = func(key []byte, commands ...[][]byte) error { return applier.addUnit(ctx, key, commands...) }
	// An interrupted repair leaves any part of a key, and its temporary keys, so the checkpoint names them first.
	var slots slot.Set
	f.runLocked(func() {
		for _, key := range keys {
			slots.Add(slot.HashKey(key))
			for _, written := range [][]byte{key, loader.makeStagingKey(key), []byte(slot.MakeKey(slot.HashKey(key), repairMarkerName))} {
				f.comparison.RecordWrites(protocol.Scope{Key: written, IsWhole: true})
			}
		}
	})
	if err := f.saveComparison(); err != nil {
		return err
	} else if err := applier.beginSlots(ctx, slots, "SHARED"); err != nil {
		return err
	}
	source := f.newSourceRouter(f.getPrimary(), f.slots)
	f.uncopyableKeys = map[string]bool{}
	for _, key := range keys {
		if err := copyKey(ctx, source, &loader, key); errors.Is(err, errValueSkipped) {
			f.uncopyableKeys[string(key)] = true
		} else if err != nil {
			return fmt.Errorf("repair key %.200q: %w", key, err)
		}
	}
	if err := applier.flush(ctx); err != nil {
		return err
	}
	return f.directory.advanceEpoch(ctx, f.router)
}

// deleteRepairKeys deletes the temporary keys among scopes that a repair of an earlier epoch has left.
func (f *follower) deleteRepairKeys(ctx context.Context, scopes []protocol.Scope) error {
	var deletions []request
	for _, scope := range scopes {
		if bytes.HasPrefix(scope.Key, []byte(slot.MakeKey(slot.HashKey(scope.Key), repairMarkerName))) {
			deletions = append(deletions, newKeyRequest("DEL", scope.Key))
		}
	}
	_, err := f.router.doAll(ctx, deletions)
	return err
}

func copyKey(ctx context.Context, source *bulkRouter, loader *valueLoader, key []byte) error {
	replies, err := source.doAll(ctx, []request{newKeyRequest("PEXPIRETIME", key), newKeyRequest("DUMP", key)})
	if err != nil {
		return err
	} else if err := loader.addUnit(key, makeCommand("DEL", key)); err != nil || replies[1].Kind == resp.KindNull {
		return err
	}
	value, err := rdb.NewDecoder(replies[1].Bytes, math.MaxInt64)
	if errors.Is(err, rdb.ErrUnsupportedType) {
		loader.reporter.reportSkipped(key, err.Error())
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
