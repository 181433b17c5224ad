package shardservice

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxReadBytes bounds wire.Reply.Reads, with readOverheadBytes for each key.
	maxReadBytes      = 256 << 10
	readOverheadBytes = 32
)

// KeySet collects copies of keys, until they exceed maxReadBytes. The zero value is empty.
type KeySet struct {
	// sortedKeys has no duplicates.
	sortedKeys [][]byte
	byteCount  int
}

// AddKeys adds those of keys that are missing.
func (s *KeySet) AddKeys(keys [][]byte) {
	for _, key := range keys {
		index, isFound := slices.BinarySearchFunc(s.sortedKeys, key, bytes.Compare)
		if isFound {
			continue
		}
		s.byteCount += len(key) + readOverheadBytes
		if s.byteCount > maxReadBytes {
			return
		}
		s.sortedKeys = slices.Insert(s.sortedKeys, index, bytes.Clone(key))
	}
}

// reportReads makes x.operation add the keys that it reads to the reply. Only the node knows those of a script.
func (x *execution) reportReads() {
	keys := new(KeySet)
	x.operation.ReadKeys, x.operation.OnExecuted = keys, func(context *command.Context) {
		x.readBytes += keys.byteCount
		if x.readBytes > maxReadBytes {
			x.reply.Reads, x.reply.HasReads = nil, false
			return
		}
		token, firstIndex := shard.IssueWatchToken(context, keys.sortedKeys).AppendBytes(nil), len(x.reply.Reads)
		for _, key := range keys.sortedKeys {
			x.reply.Reads = append(x.reply.Reads, wire.Read{Watch: wire.Watch{Key: key, Token: token}, ResultIndex: len(x.attempt.ResultLengths)})
		}
		for _, key := range context.ModifiedKeys {
			if index, isFound := slices.BinarySearchFunc(keys.sortedKeys, key, bytes.Compare); isFound {
				x.reply.Reads[firstIndex+index].Token = nil
			}
		}
	}
}
