package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func measureDepth(lock *tagLock) int {
	if lock == nil {
		return 0
	}
	return 1 + max(measureDepth(lock.children[0]), measureDepth(lock.children[1]))
}

func TestThousandsOfTagsShareTheirLocksInAShallowTree(t *testing.T) {
	random, holder := rand.New(rand.NewPCG(1, 0)), heldLocks{state: &slotState{}}
	tags, held := make([]keyspace.Tag, 4000), map[keyspace.Tag]*tagLock{}
	for index := range tags {
		tags[index] = keyspace.Tag(random.Uint64())
	}
	for range 50_000 {
		tag := tags[random.IntN(len(tags))]
		lock := holder.referenceTag(tag)
		if previous := held[tag]; previous == nil {
			require.EqualValues(t, 1, lock.referenceCount.Load())
			held[tag] = lock
		} else {
			require.Same(t, previous, lock)
			holder.releaseTag(lock)
			holder.releaseTag(lock)
			delete(held, tag)
		}
	}
	require.Less(t, measureDepth(holder.state.tagLocks.root), 20)
	for _, lock := range held {
		holder.releaseTag(lock)
	}
	require.Nil(t, holder.state.tagLocks.root)
}
