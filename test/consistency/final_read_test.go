//go:build extended

package consistency

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// readFinalState reads every key of the object on which sample operated.
func (c *client) readFinalState(sample operation) {
	o := operation{Object: sample.Object, Model: sample.Model, Action: listAction, Key: sample.Object}
	c.slot = sample.Slot
	switch {
	case strings.Contains(o.Object, "large:"):
		o.Action = getAction
		c.repeatUntilExecuted(func() *operation { return c.readLargeCollection(o) })
	case o.Model == registerModel || o.Model == leaseModel:
		o.Action = getAction
		c.readKey(o, "GET %s")
	case strings.HasSuffix(o.Object, "account:"):
		for _, read := range [][3]string{
			{"list", listAction, "LRANGE %s 0 -1"}, {"counter", countAction, "GET %s"}, {"hash", membersAction, "HKEYS %s"},
			{"set", membersAction, "SMEMBERS %s"}, {"zset", membersAction, "ZRANGE %s 0 -1"},
		} {
			o.Key, o.Action = o.Object+read[0], read[1]
			c.readKey(o, read[2])
		}
	case strings.HasSuffix(o.Object, "string"):
		c.readKey(o, "GET %s")
	case strings.HasSuffix(o.Object, "zset"):
		c.readKey(o, "ZRANGE %s 0 -1")
	default:
		c.readKey(o, "LRANGE %s 0 -1")
	}
}

func (c *client) readKey(o operation, format string) {
	c.repeatUntilExecuted(func() *operation {
		recorded, r := c.runCommand(o, format, o.Key)
		recorded.Elements = r.listTexts()
		switch o.Action {
		case listAction:
			for value := range slices.Chunk([]byte(r.text), valueLength) {
				recorded.Elements = append(recorded.Elements, string(value))
			}
		case countAction:
			recorded.Counts, recorded.Observed = parseCounts(r), r.text
		default:
			recorded.Observed = r.text
		}
		return recorded
	})
}

func (c *client) repeatUntilExecuted(send func() *operation) {
	for outcome := ""; outcome != okOutcome && outcome != unexpectedOutcome && c.context.Err() == nil; outcome = send().Outcome {
		c.selectNode(c.slot)
	}
}

func (e *experiment) listShard(shard int) (listing shardListing) {
	leader := e.cluster.NewNodeClient(e.cluster.FindLeader(shard))
	for cursor, isDone := uint64(0), false; !isDone; isDone = cursor == 0 {
		keys, next, err := leader.Scan(e.context, cursor, "", 1000).Result()
		require.NoError(e.t, err)
		listing.Keys, cursor = append(listing.Keys, keys...), next
	}
	keyCount, err := leader.DBSize(e.context).Result()
	require.NoError(e.t, err)
	listing.KeyCount = int(keyCount)
	return listing
}
