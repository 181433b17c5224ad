package driver

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// These keys of storage.MetadataSlot hold the scripts of an import until its activation, so that a flush on either shard removes
// only the scripts of that shard. The prefix and the epoch mark an import that stages. A slash and the script's key follow them.
const (
	stagedScriptsPrefix    = "staged_scripts/"
	stagedScriptsPrefixEnd = "staged_scripts0"
)

// stagedScripts maps the keys of the source's storage.ScriptSlot to their values.
type stagedScripts map[string][]byte

func formatStagedKey(epoch api.Epoch, suffix string) []byte {
	return fmt.Appendf(nil, "%s%016x%s", stagedScriptsPrefix, uint64(epoch), suffix)
}

// loadStagedScripts returns the scripts of each import that stages them.
func loadStagedScripts(snapshot *storage.Snapshot) (map[api.Epoch]stagedScripts, error) {
	records := snapshot.NewIterator(storage.MetadataSlot, []byte(stagedScriptsPrefix), []byte(stagedScriptsPrefixEnd))
	defer records.Close()
	byEpoch := map[api.Epoch]stagedScripts{}
	for records.First(); records.Valid(); records.Next() {
		epochText, key, isScript := strings.Cut(string(records.Key()[len(stagedScriptsPrefix):]), "/")
		number, err := strconv.ParseUint(epochText, 16, 64)
		if err != nil {
			return nil, fmt.Errorf("decode the key %q of a staged script: %w", records.Key(), err)
		}
		epoch := api.Epoch(number)
		if byEpoch[epoch] == nil {
			byEpoch[epoch] = stagedScripts{}
		}
		if isScript {
			byEpoch[epoch][key] = bytes.Clone(records.Value())
		}
	}
	return byEpoch, nil
}

func (s *stateStore) StageScripts(epoch api.Epoch) {
	s.stagedScripts[epoch] = stagedScripts{}
	s.driver.shard.Store().Apply(effects.AppendPut(nil, storage.MetadataSlot, formatStagedKey(epoch, ""), nil))
}

func (s *stateStore) EndScriptStaging(epoch api.Epoch, isActivated bool) {
	scripts, isStaging := s.stagedScripts[epoch]
	if !isStaging {
		return
	}
	delete(s.stagedScripts, epoch)
	store := s.driver.shard.Store()
	store.Apply(effects.AppendDelete(nil, storage.MetadataSlot, formatStagedKey(epoch, "")))
	if len(scripts) == 0 {
		return
	}
	store.Apply(effects.AppendDeleteRange(nil, storage.MetadataSlot, formatStagedKey(epoch, "/"), formatStagedKey(epoch, "0")))
	if isActivated {
		var puts effects.Builder
		for _, key := range slices.Sorted(maps.Keys(scripts)) {
			puts.Append(effects.Operation{Slot: storage.ScriptSlot, Kind: effects.OperationPut, Key: []byte(key), Value: scripts[key]})
		}
		store.Apply(puts.Effects)
	}
}

// importScripts applies the source's changes of storage.ScriptSlot. An import that does not stage takes only the puts.
func (s *stateStore) importScripts(epoch api.Epoch, changes effects.Effects) {
	scripts, isStaging := s.stagedScripts[epoch]
	var applied effects.Builder
	for operation := range changes.IterateOperations() {
		if isStaging {
			applied.Append(scripts.applyOperation(epoch, operation))
		} else if operation.Kind == effects.OperationPut {
			applied.Append(operation)
		}
	}
	if len(applied.Effects) > 0 {
		s.driver.shard.Store().Apply(applied.Effects)
	}
}

// applyOperation returns the operation that makes the same change in storage.MetadataSlot.
func (s stagedScripts) applyOperation(epoch api.Epoch, operation effects.Operation) effects.Operation {
	key, staged := string(operation.Key), operation
	staged.Slot, staged.Key = storage.MetadataSlot, formatStagedKey(epoch, "/"+key)
	switch operation.Kind {
	case effects.OperationPut:
		s[key] = bytes.Clone(operation.Value)
	case effects.OperationDelete:
		delete(s, key)
	case effects.OperationDeleteRange:
		maps.DeleteFunc(s, func(other string, _ []byte) bool {
			return other >= key && effects.IsBelowUpper([]byte(other), operation.Value)
		})
		if staged.Value = formatStagedKey(epoch, "0"); len(operation.Value) > 0 {
			staged.Value = formatStagedKey(epoch, "/"+string(operation.Value))
		}
	}
	return staged
}
