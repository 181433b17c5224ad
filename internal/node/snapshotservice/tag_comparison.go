package snapshotservice

import (
	"errors"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/stream"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

// errDryRun rolls back a transaction that has succeeded.
var errDryRun = errors.New("the transaction is a dry run")

// compareTagValues runs the restore in a transaction that it rolls back. Stored records also differ by
// their encoding, and by expired or removed data that the sweeper has yet to delete.
func (s *Service) compareTagValues(request api.DigestTagRequest) (response api.DigestTagResponse) {
	key := request.TagKey
	maxDeletedKeys, err := s.checkTagPuts(string(key), request.Puts)
	if err != nil {
		response.Refusal = err.Error()
		return response
	}
	run := func(c *command.Context) error {
		present, err := digestTagValues(c, key, maxDeletedKeys)
		if err != nil {
			return err
		} else if err := c.RestoreTag(key, c.GetTagRestoreID(key)+1, request.Puts, true, maxDeletedKeys); err != nil {
			return err
		}
		restored, err := digestTagValues(c, key, math.MaxInt)
		if err != nil {
			return err
		}
		response.Change = new(api.CountKeyChanges(present, restored))
		return errDryRun
	}
	response.RestoreResponse = s.executeOnSlots([]shard.Request{{Slot: slot.HashKey(key), Key: key, IsWrite: true, FreesSpace: true, Run: run}})
	return response
}

// digestTagValues maps the hash of each key that exists to a hash of its type, expiry time and elements.
func digestTagValues(c *command.Context, tagKey []byte, maxKeyCount int) (map[uint64]uint64, error) {
	keys, err := c.ListTagKeys(tagKey, maxKeyCount)
	digests := map[uint64]uint64{}
	var encoded []byte
	for _, key := range keys {
		record := c.Lookup(key)
		if !record.Exists() {
			continue
		}
		digest := xxh3.Hash(stream.AppendInts(encoded[:0], int64(record.Type), record.ExpireAtMillis))
		var index int64
		isAbsent := record.Type == keyspace.TypeHash // A hash exists only through a field that has not expired.
		c.VisitValue(&record, func(element rdb.Element) bool {
			if element.ExpireAtMillis != 0 && element.ExpireAtMillis < c.NowMillis {
				return true
			}
			isAbsent = false
			// The order of a set or a hash depends on its encoding.
			if record.Type != keyspace.TypeSet && record.Type != keyspace.TypeHash {
				index++
			}
			encoded = stream.AppendInts(encoded[:0], index, int64(math.Float64bits(element.Score)), element.ExpireAtMillis)
			if encoded = stream.AppendBytes(stream.AppendBytes(encoded, element.Member), element.Value); element.Item != nil {
				encoded = element.Item.AppendEncoded(encoded)
			}
			digest += xxh3.Hash(encoded)
			return true
		})
		if !isAbsent {
			digests[xxh3.Hash(key)] = digest
		}
	}
	return digests, err
}
