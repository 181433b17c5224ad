package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatisticsCountEachCommand(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("SET {b}1 x", "+OK", "SET {c}2 x", "+OK", "GET {b}1", "$1 x", "GET {a}1", formatMoved(15495, foreignAddress),
		"INCR {b}1", "-ERR value is not an integer or out of range", "CLIENT SETNAME name", "+OK")
	info := client.call("INFO all")
	for _, expected := range []string{
		`cmdstat_set:calls=2,usec=[1-9]\d*,usec_per_call=[\d.]+,rejected_calls=0,failed_calls=0 `,
		`cmdstat_get:calls=2,\S+,rejected_calls=1,failed_calls=0 `,
		`cmdstat_incr:calls=1,\S+,rejected_calls=0,failed_calls=1 `,
		`cmdstat_client\|setname:calls=1,`,
		`latency_percentiles_usec_set:p50=\d+\.000,p99=\d+\.000,p99\.9=\d+\.000 `,
		`db0:keys=2,`, `total_net_input_bytes:[1-9]`, `total_net_output_bytes:[1-9]`,
	} {
		require.Regexp(t, expected, info)
	}
	require.NotContains(t, client.call("INFO"), "cmdstat_")
	require.NotContains(t, dialTestClient(t, s.findFollowers()[0].address).call("INFO keyspace"), "db0")
	require.Regexp(t, `^\*2 \$3 set \*4 \$5 calls :2 \$14 histogram_usec \*\d+ (:\d+ :1 )?:\d+ :2$`, client.call("LATENCY HISTOGRAM SET unknown"))
	require.Contains(t, client.call("LATENCY HISTOGRAM client"), "client|setname")
}

func TestStatisticsCountLookupsAndExpiredKeys(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange("SET {b}1 x", "+OK", "SET {c}1 x PX 1", "+OK", "MGET {b}1 {b}1 {b}2", "*3 $1 x $1 x $-1")
	waitUntil(t, "the sweeper deletes the key", func() bool {
		return strings.Contains(client.call("INFO stats"), "keyspace_hits:2 keyspace_misses:1 expired_keys:1 ")
	})
}
