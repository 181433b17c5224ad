package keyspace

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// DigestKeys maps the hash of each key in puts, a result of CollectTag, to a hash of its type, expiry and stored value.
// That does not depend on the key's version. Equal values in different encodings have different digests.
func DigestKeys(puts effects.Effects) (map[uint64]uint64, error) {
	digests, keyHashesByVersion := map[uint64]uint64{}, map[uint64]uint64{}
	for put := range puts.IterateOperations() {
		key, isKeyRecord := ParseUserKey(put.Key)
		if keyHash, isMember := keyHashesByVersion[parseMemberVersion(put.Key)]; isMember {
			digests[keyHash] += xxh3.HashSeed(put.Value, xxh3.Hash(put.Key[MemberPrefixLength:]))
			continue
		}
		var record Record
		if !isKeyRecord || record.decode(put.Value) != nil {
			return nil, fmt.Errorf("storage key %.100q is not a record of the hash tag", put.Key)
		}
		keyHash, metadata := xxh3.Hash(key), Record{Type: record.Type, ExpireAtMillis: record.ExpireAtMillis, Count: record.Count}
		digests[keyHash] = xxh3.HashSeed(record.Payload, xxh3.Hash(metadata.appendMetadata(nil)))
		if !record.IsPacked() {
			keyHashesByVersion[record.Version] = keyHash
		}
	}
	return digests, nil
}

// DigestTag is DigestKeys for the present keys with the hash tag of tagKey.
func (t *Transaction) DigestTag(tagKey []byte, maxBytes int) (map[uint64]uint64, error) {
	t.requireTag(ComputeTag(tagKey))
	puts, _, err := CollectTag(tagKey, maxBytes, func(ranges []KeyRange, visit func(effects.Operation) error) (err error) {
		for _, r := range ranges {
			// The lock excludes a spilled transaction of this tag, and that of another one may change meanwhile.
			for scanner := NewScanner(r.Lower, r.Upper); err == nil && r.Lower[0] != spillPrefix && scanner.Next(t.Txn); {
				err = visit(effects.Operation{Kind: effects.OperationPut, Key: scanner.Key(), Value: scanner.Value()})
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return DigestKeys(puts)
}
