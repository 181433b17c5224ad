package driver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// memoryLog holds the entries from index 1 on, and returns two at a time.
type memoryLog [][]byte

func (l memoryLog) ReadEntries(_ *raftlog.ReadBuffer, first, last uint64, _ int) (entries []replica.Entry, err error) {
	for index := first; index <= min(last, first+1); index++ {
		entries = append(entries, replica.Entry{Index: index, Data: l[index-1]})
	}
	return entries, nil
}

func encodeEffectsEntry(groups ...effects.Effects) []byte {
	const formatVersion, kindEffects = 1, 1
	return append([]byte{formatVersion, kindEffects}, slices.Concat(groups...)...)
}

func encodePut(id slot.ID, key, value string) effects.Effects {
	return effects.AppendPut(nil, id, []byte(key), []byte(value))
}

func TestChangesHoldTheMovingSlotsAndTheScripts(t *testing.T) {
	log := memoryLog{
		encodeEffectsEntry(encodePut(1, "before", "the cursor")),
		encodeEffectsEntry(encodePut(1, "key", "old"), encodePut(2, "other", "slot")),
		nil,
		append(shard.AppendOwnershipHeader(nil), encodePut(1, "imported", "chunk")...),
		encodeEffectsEntry(encodePut(storage.ScriptSlot, "sha", "body"), effects.AppendDeleteRange(nil, storage.ScriptSlot, nil, nil)),
		encodeEffectsEntry(encodePut(1, "key", "new")),
		encodeEffectsEntry(encodePut(1, "not", "applied")),
	}
	changes, err := new(changeReader).readChanges(log, new(slot.NewSet(1)), protocol.Position{Index: 1, WriteCount: 10}, 6, 1<<20)
	require.NoError(t, err)
	require.Equal(t, []byte(slices.Concat(encodePut(1, "key", "new"), effects.AppendDeleteRange(nil, storage.ScriptSlot, nil, nil))), changes.Data)
	require.Equal(t, protocol.Position{Index: 6, WriteCount: 12, ByteCount: 2 * uint64(len(encodePut(1, "key", "new")))}, changes.End)
	require.False(t, changes.IsTruncated)
}

func TestChangesEndAtAnEntryBoundary(t *testing.T) {
	log := memoryLog{encodeEffectsEntry(encodePut(1, "a", "1"), encodePut(1, "b", "2")), encodeEffectsEntry(encodePut(1, "c", "3"))}
	changes, err := new(changeReader).readChanges(log, new(slot.NewSet(1)), protocol.Position{}, 2, 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, changes.End.Index)
	require.EqualValues(t, 2, changes.OperationCount)
	require.True(t, changes.IsTruncated)
}

func TestPayloadsOutsideTheImportAreRejected(t *testing.T) {
	spec := &api.MigrationSpec{ID: 2, Slots: slot.NewSet(1)}
	for expected, entry := range map[string]*protocol.Entry{
		"changes slot 2":     {Payload: encodePut(2, "key", "value")},
		"changes slot 16385": {Payload: encodePut(storage.MetadataSlot, "key", "value")},
		"truncated":          {Payload: []byte("short")},
		"invalid table name": {IsStaged: true, Payload: []byte(`{"name":"../store/CURRENT"}`)},
		"table of epoch 3":   {IsStaged: true, Epoch: 2, Payload: []byte(`{"epoch":3,"name":"A"}`)},
	} {
		_, err := new(stateStore).InspectPayload(entry, spec)
		require.ErrorContains(t, err, expected)
	}
}

// repeatingLog holds one entry at every index, and counts the bytes that it returns.
type repeatingLog struct {
	data      []byte
	readBytes int
}

func (l *repeatingLog) ReadEntries(_ *raftlog.ReadBuffer, first, last uint64, maxBytes int) (entries []replica.Entry, err error) {
	for index := first; index <= last && (len(entries)+1)*len(l.data) <= maxBytes; index++ {
		entries = append(entries, replica.Entry{Index: index, Data: l.data})
	}
	l.readBytes += len(entries) * len(l.data)
	return entries, nil
}

func TestCatchingUpReadsTheLogAboutOnce(t *testing.T) {
	const lastIndex = 4000
	value := string(make([]byte, 1000))
	data := encodeEffectsEntry(encodePut(1, "key", value), encodePut(2, "key", value), encodePut(2, "key", value))
	for _, slots := range []slot.Set{slot.NewSet(1), slot.NewSet(1, 2)} {
		for _, maxBytes := range []int{256 << 10, 1 << 20} {
			log, reader := &repeatingLog{data: data}, &changeReader{}
			for position := (protocol.Position{}); position.Index < lastIndex; {
				changes, err := reader.readChanges(log, &slots, position, lastIndex, maxBytes)
				require.NoError(t, err)
				position = changes.End
			}
			require.Less(t, log.readBytes, lastIndex*len(data)*13/10, "slots %s, batches of %d bytes", slots, maxBytes)
		}
	}
}
