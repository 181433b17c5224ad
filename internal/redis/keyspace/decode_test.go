package keyspace

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// The stored bytes below are format version 1. A change needs a new version.
func (r *Record) appendEncoded(dst []byte) []byte { return append(r.appendMetadata(dst), r.Payload...) }

func TestStoredFormatIsStable(t *testing.T) {
	record := Record{Type: TypeList, ExpireAtMillis: 0x0102, Version: 300, Count: 5, Payload: []byte("p")}
	record.stored.sweepAtMillis, record.stored.removedCount = 0x0103, 7
	require.Equal(t, "\x7b"+"\x00\x00\x00\x00\x00\x00\x01\x02"+"\x00\x00\x00\x00\x00\x00\x01\x03"+"\xac\x02\x07\x05p", string(record.appendEncoded(nil)))

	key := []byte("{tag}key")
	require.Equal(t, "kB\xbe\xa4\xa2\xd9{tag}key", string(appendRecordKey(nil, computePosition(key), key)))
	require.Equal(t, "m\x00\x00\x00\x00\x00\x00\x00\x01f\x0c5N\xcd\xc2Jname", string(AppendFieldKey(nil, 1, []byte("name"))))
}

func TestKeysOfOneTagAreAdjacent(t *testing.T) {
	getTagBits := func(key string) uint64 { return computePosition([]byte(key)) >> keyHashBits }
	require.Equal(t, getTagBits("{player:1}wallet"), getTagBits("inventory:{player:1}"))
	require.NotEqual(t, getTagBits("{player:1}wallet"), getTagBits("{player:2}wallet"))
}

func TestUnknownRecordFormatIsRefused(t *testing.T) {
	require.ErrorContains(t, new(Record).decode([]byte{0x81, 0}), "unknown format")
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte("\x41\x01a"))
	f.Add((&Record{Type: TypeHash, ExpireAtMillis: 5, Version: 9, Count: 1 << 40, Payload: []byte("12345678")}).appendEncoded(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var record, decoded Record
		if record.decode(encoded) != nil {
			return
		}
		require.NoError(t, decoded.decode(record.appendEncoded(nil)))
		require.Equal(t, record, decoded)
	})
}

func FuzzSplitPacked(f *testing.F) {
	f.Add(appendPacked(appendPacked(nil, []byte("a")), bytes.Repeat([]byte("b"), 200)))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, sequence []byte) {
		whole, rest := splitPacked(appendPacked(nil, sequence))
		require.True(t, bytes.Equal(sequence, whole) && len(rest) == 0)
		for len(sequence) > 0 {
			element, rest := splitPacked(sequence)
			require.Less(t, len(element)+len(rest), len(sequence))
			sequence = rest
		}
	})
}

func FuzzDecodeFieldValue(f *testing.F) {
	f.Add([]byte("\x01short"), int64(0))
	f.Add([]byte{}, int64(1_700_000_000_000))
	f.Fuzz(func(t *testing.T, data []byte, expireAtMillis int64) {
		value, _ := decodeFieldValue(data)
		require.True(t, bytes.HasSuffix(data, value))
		value, decodedMillis := decodeFieldValue(append(appendFieldHeader(nil, expireAtMillis), data...))
		require.True(t, bytes.Equal(data, value))
		require.Equal(t, expireAtMillis, decodedMillis)
	})
}
