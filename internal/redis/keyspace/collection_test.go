package keyspace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

var collectionKey = []byte("collection")

// leaderFixture runs the transactions of one leader term.
type leaderFixture struct {
	Transaction
	store   *storage.Store
	overlay *storage.Overlay
}

func newLeaderFixture(t *testing.T) *leaderFixture {
	store := storagetest.NewStore(t)
	return &leaderFixture{Transaction: Transaction{Txn: &storage.Txn{}, Counters: &SlotCounters{}}, store: store, overlay: store.NewOverlay()}
}

func (f *leaderFixture) runTransaction(run func()) {
	f.Reset()
	f.overlay.Begin(f.Txn, 0)
	defer f.Txn.End()
	if run(); f.HasEffects() {
		f.Commit(func() { storagetest.Apply(f.store, f.Txn.GetEffects()) })
	}
}

func (f *leaderFixture) exhaustRewriteBudget() {
	f.runTransaction(func() { f.Txn.TryChargeRewrite(f.NowMillis, storage.RewriteBytesPerSecond) })
}

func makeMemberName(number, nameBytes int) []byte { return fmt.Appendf(nil, "%0*d", nameBytes, number) }

// storeMembers adds or changes the members 0 to count-1 of a hash or sorted set.
func (f *leaderFixture) storeMembers(valueType Type, count, nameBytes int, value byte) (record Record) {
	f.runTransaction(func() {
		if valueType == TypeHash {
			hash := f.NewMemberMap(f.Lookup(collectionKey), TypeHash)
			for number := range count {
				field := hash.Find(makeMemberName(number, nameBytes))
				hash.Store(&field, []byte{value}, 0)
			}
			hash.Commit()
			record = hash.Record
			return
		}
		set := f.NewSortedSet(f.Lookup(collectionKey))
		defer set.Close()
		for number := range count {
			member := makeMemberName(number, nameBytes)
			if score, isFound := set.FindScore(member); isFound {
				set.ChangeScore(ranktree.Entry{Score: score, Member: member}, float64(value))
			} else {
				set.Insert(ranktree.Entry{Score: float64(value), Member: member})
			}
		}
		set.Commit()
		record = set.Record
	})
	return record
}

func (f *leaderFixture) findValue(valueType Type, name []byte) (value byte) {
	f.runTransaction(func() {
		if valueType == TypeHash {
			hash := f.NewMemberMap(f.Lookup(collectionKey), TypeHash)
			value = hash.Find(name).Value[0]
			return
		}
		set := f.NewSortedSet(f.Lookup(collectionKey))
		defer set.Close()
		score, _ := set.FindScore(name)
		value = byte(score)
	})
	return value
}

func TestPackedLimits(t *testing.T) {
	for _, valueType := range []Type{TypeHash, TypeSortedSet} {
		for _, size := range []struct {
			count, nameBytes                int
			isPacked, isPackedWithoutBudget bool
		}{{10, 60, true, true}, {50, 60, true, false}, {70, 60, false, false}, {140, 10, false, false}} {
			f, description := newLeaderFixture(t), fmt.Sprintf("%s of %d members", valueType, size.count)
			f.exhaustRewriteBudget()
			f.storeMembers(valueType, size.count, size.nameBytes, 1)
			f.NowMillis += 1000
			record := f.storeMembers(valueType, 2, size.nameBytes, 2)
			require.Equal(t, size.isPacked, record.IsPacked(), description)
			f.exhaustRewriteBudget()
			record = f.storeMembers(valueType, 1, size.nameBytes, 3)
			require.Equal(t, size.isPackedWithoutBudget, record.IsPacked(), description)
			require.EqualValues(t, size.count, record.Count, description)
			for number := range size.count {
				require.EqualValues(t, max(3-number, 1), f.findValue(valueType, makeMemberName(number, size.nameBytes)), description)
			}
		}
	}
}

func TestRewritesOfPackedValueEndAtBudget(t *testing.T) {
	f, writeCount := newLeaderFixture(t), 0
	for record := f.storeMembers(TypeHash, 50, 61, 0); record.IsPacked(); writeCount++ {
		require.Less(t, writeCount, storage.RewriteBytesPerSecond/3000)
		record = f.storeMembers(TypeHash, 3, 61, byte(writeCount))
	}
	require.Greater(t, writeCount, storage.RewriteBytesPerSecond/3300)
}

func TestFillingNewVersionReadsNoMembers(t *testing.T) {
	for _, valueType := range []Type{TypeHash, TypeSortedSet} {
		f := newLeaderFixture(t)
		storagetest.Apply(f.store, effects.AppendPut(nil, 0, []byte("other"), nil))
		storagetest.Flush(t, f.store)
		f.storeMembers(valueType, 1000, 20, 1)
		require.EqualValues(t, 1, f.store.GetStats().CacheMisses, "lookups on disk, of which the key record needs one")
		require.EqualValues(t, 1001, f.storeMembers(valueType, 1001, 20, 2).Count)
	}
}
