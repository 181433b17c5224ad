//go:build extended

package importexport

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// farFutureMillis is in the year 2100.
const farFutureMillis = 4_102_444_800_000

// loadEveryType writes each type in each of its encodings, and values of several pieces.
func loadEveryType(t *testing.T, client redis.UniversalClient) {
	ctx, pipeline := t.Context(), client.Pipeline()
	for _, size := range []int{1, 100, 10_000} {
		for index := range size {
			member := fmt.Sprint("member-", index, strings.Repeat("x", index%40))
			pipeline.RPush(ctx, fmt.Sprint("list", size), member, index)
			pipeline.SAdd(ctx, fmt.Sprint("set", size), member)
			pipeline.SAdd(ctx, fmt.Sprint("intset", size), index*index*index-5)
			pipeline.ZAdd(ctx, fmt.Sprint("zset", size), redis.Z{Member: member, Score: float64(index) / 7})
			pipeline.PFAdd(ctx, fmt.Sprint("sketch", size), member)
			pipeline.GeoAdd(ctx, fmt.Sprint("points", size), &redis.GeoLocation{Name: member, Longitude: float64(index) / 61, Latitude: float64(index % 80)})
			pipeline.HSet(ctx, fmt.Sprint("hash", size), member, index)
			if pipeline.HSet(ctx, fmt.Sprint("expiring", size), member, index); index%3 == 0 {
				pipeline.Do(ctx, "hpexpireat", fmt.Sprint("expiring", size), farFutureMillis+index, "fields", 1, member)
			}
		}
		addStream(ctx, pipeline, fmt.Sprint("stream", size), size)
		pipeline.Do(ctx, "pexpireat", fmt.Sprint("list", size), farFutureMillis+size)
	}
	incompressible := make([]byte, 700_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for key, value := range map[string]any{"": "", "number": -12345, "\x00\xff\r\n": incompressible, "compressible": strings.Repeat("0123456789abc", 100_000)} {
		pipeline.Set(ctx, key, value, 0)
	}
	pipeline.ZAdd(ctx, "zset1", redis.Z{Member: "low", Score: math.Inf(-1)}, redis.Z{Member: "huge", Score: 1e300})
	pipeline.Do(ctx, "set", "forever", "value", "pxat", int64(math.MaxInt64))
	for index := range 2000 {
		pipeline.Do(ctx, "set", fmt.Sprint("string", index), index, "pxat", farFutureMillis+index)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
}

// addStream makes a stream with deleted entries, two groups, and a pending entry that has been deleted.
func addStream(ctx context.Context, pipeline redis.Pipeliner, key string, length int) {
	for index := range length {
		fields := []any{"item", index, "note", strings.Repeat("x", index%300)}
		pipeline.XAdd(ctx, &redis.XAddArgs{Stream: key, ID: fmt.Sprint(1+index/3, "-*"), Values: fields[:2+2*min(index%7, 1)]})
	}
	for _, line := range []string{
		"xgroup create # workers 0", "xgroup create # idle $", "xreadgroup group workers first count 6000 streams # >",
		"xgroup createconsumer # workers unused", "xclaim # workers second 0 2-0 3-1", "xack # workers 2-1", "xdel # 1-0 2-0",
	} {
		pipeline.Do(ctx, toArguments(strings.ReplaceAll(line, "#", key))...)
	}
	pipeline.Do(ctx, "pexpireat", key, farFutureMillis+length)
}

// readStream omits the times of the consumers, which a source does not replicate.
func readStream(ctx context.Context, t *testing.T, node *redis.Client, key string) []any {
	info, infoErr := node.XInfoStream(ctx, key).Result()
	entries, entriesErr := node.Do(ctx, "xrange", key, "-", "+").Result()
	groups, groupsErr := node.XInfoGroups(ctx, key).Result()
	if !assert.NoError(t, errors.Join(infoErr, entriesErr, groupsErr), key) {
		return nil
	}
	value := []any{entries, info.Length, info.LastGeneratedID, info.MaxDeletedEntryID, info.EntriesAdded}
	for _, group := range groups {
		value = append(value, group.Name, group.Consumers, group.LastDeliveredID, group.EntriesRead)
		pendingEntries, err := node.XPendingExt(ctx, &redis.XPendingExtArgs{Stream: key, Group: group.Name, Start: "-", End: "+", Count: math.MaxInt32}).Result()
		assert.NoError(t, err, key)
		for _, pending := range pendingEntries {
			value = append(value, pending.ID, pending.Consumer, pending.RetryCount)
		}
	}
	return value
}

func digestSortedSet(ctx context.Context, t *testing.T, node *redis.Client, key string) []byte {
	const pageLength = 4000
	digest := sha256.New()
	for first := int64(0); ; first += pageLength {
		page, err := node.ZRangeWithScores(ctx, key, first, first+pageLength-1).Result()
		if fmt.Fprint(digest, page); !assert.NoError(t, err, key) || len(page) < pageLength {
			return digest.Sum(nil)
		}
	}
}

// readContents returns the type, expiry time and a digest of the value of each key. It shares no code with the importer.
func readContents(t *testing.T, client redis.UniversalClient) map[string]string {
	contents := map[string]string{}
	var mutex sync.Mutex
	readNode := func(ctx context.Context, node *redis.Client) error {
		keys, err := node.Keys(ctx, "*").Result()
		for _, key := range keys {
			valueType := node.Type(ctx, key).Val()
			var value any
			switch valueType {
			case "string":
				text := node.Get(ctx, key).Val()
				if value = text; strings.HasPrefix(text, "HYLL") {
					value = []any{text[:8], text[16:], node.PFCount(ctx, key, key).Val()} // Bytes 8 to 15 cache the count.
				}
			case "list":
				value = node.LRange(ctx, key, 0, -1).Val()
			case "set":
				value = slices.Sorted(slices.Values(node.SMembers(ctx, key).Val()))
			case "zset":
				value = digestSortedSet(ctx, t, node, key)
			case "stream":
				value = readStream(ctx, t, node, key)
			case "hash":
				fields := node.HGetAll(ctx, key).Val()
				value = []any{fields, node.HPExpireTime(ctx, key, slices.Sorted(maps.Keys(fields))...).Val()}
			}
			description := fmt.Sprintf("%s %v %x", valueType, node.Do(ctx, "pexpiretime", key).Val(), sha256.Sum256(fmt.Append(nil, value)))
			mutex.Lock()
			contents[key] = description
			mutex.Unlock()
		}
		return err
	}
	if cluster, isCluster := client.(*redis.ClusterClient); isCluster {
		require.NoError(t, cluster.ForEachMaster(t.Context(), readNode))
	} else {
		require.NoError(t, readNode(t.Context(), client.(*redis.Client)))
	}
	return contents
}

func requireSameContents(t *testing.T, expected map[string]string, client redis.UniversalClient) {
	t.Helper()
	actual := readContents(t, client)
	for key, description := range expected {
		require.Equal(t, description, actual[key], "key %q", key)
	}
	for key := range actual {
		require.NotEmpty(t, expected[key], "unexpected key %q", key)
	}
}
