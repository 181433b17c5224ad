package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/testutil/mockseed"
)

func TestLargeKeyThatHasExpiredOnBothSidesIsEqual(t *testing.T) {
	replies := map[string]string{"TYPE": "+none\r\n", "PEXPIRETIME": ":-2\r\n", "MEMORY": ":70000\r\n", "TIME": "*2\r\n$1\r\n1\r\n$1\r\n0\r\n"}
	address := mockseed.StartServer(t, func(_, request string) string {
		if reply, isKnown := replies[strings.Fields(request)[2]]; isKnown {
			return reply
		}
		return "-ERR unknown command\r\n"
	})
	var pool respclient.Pool
	defer pool.Close()
	shards := []*admin.Shard{{Slots: slot.NewFullSet(), Primary: address}}
	c := &comparer{source: newBulkRouter(&pool, shards, time.Minute), destination: newBulkRouter(&pool, shards, time.Minute)}
	require.NoError(t, c.compareKeys(t.Context(), [][]byte{[]byte("session")}))
	require.Zero(t, c.differenceCount)
}
