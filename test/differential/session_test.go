//go:build extended

package differential

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// sessionScenarios depend on the state of connections. Each blocks one client with each of
// blockingCommands, in order, and then sends the pipeline on another, which must unblock them all.
var sessionScenarios = []struct{ blockingCommands, pipeline string }{
	{"", "multi;multi;set {s}a 1;exec;get {s}a"},
	{"", "multi;watch {s}a;set {s}a 1;exec;get {s}a"},
	{"", "multi;set {s}a 1;exec now;exec;get {s}a"},
	{"", "multi;discard now;exec"},
	{"", "watch {s}a;exec;set {s}a 1;multi;exec"},
	{"", "xadd {s}a 1 f v;watch {s}a;xgroup create {s}a g 0;xreadgroup group g c streams {s}a >;xclaim {s}a g d 0 1;" +
		"xautoclaim {s}a g c 0 0;xack {s}a g 1;xsetid {s}a 5;xgroup destroy {s}a g;multi;xlen {s}a;exec"},
	{"", "xadd {s}a 1 f v;watch {s}a;xgroup create {s}a g 0;xadd {s}a 2 f v;multi;xlen {s}a;exec"},
	{"blpop {s}a 0", "set {s}a x;del {s}a;lpush {s}a 1;llen {s}a"},
	{"blpop {s}a 0", "lpush {s}a 1;blpop {s}a 0.01"},
	{"blpop {s}a 0", "multi;lpush {s}a 1;lpop {s}a;exec;lpush {s}a 2;del {s}a"},
	{"blpop {s}a {s}b 0", "set {s}a x;lpush {s}b 1;llen {s}b"},
	{"blpop {s}a 0;brpop {s}b {s}a 0;blmpop 0 1 {s}a left", "rpush {s}a 1 2 3 4;lrange {s}a 0 -1"},
	{"bzpopmin {s}a 0;blpop {s}a 0", "lpush {s}a 1;zadd {s}a 1 m;exists {s}a"},
	{"blmove {s}a {s}b left left 0", "set {s}b x;lpush {s}a 1;llen {s}a"},
	{"blpop {s}b 0;brpoplpush {s}a {s}b 0", "lpush {s}a 1;exists {s}a {s}b"},
}

func (c *connection) sendCommands(lines []string) {
	var request resp.Writer
	for _, line := range lines {
		request.WriteCommand(strings.Fields(line)...)
	}
	_, err := c.Write(request.Bytes())
	require.NoError(c.t, err)
}

func (c *connection) receiveReply() string {
	reply, err := c.ReadRaw()
	require.NoError(c.t, err)
	return string(reply)
}

// runSession returns the replies to the pipeline, and then those of the blocked clients.
func runSession(t *testing.T, main *connection, protocol int, blockingCommands, pipeline string) (replies []string) {
	main.execute("del", "{s}a", "{s}b")
	var blocked []*connection
	for _, line := range strings.FieldsFunc(blockingCommands, func(character rune) bool { return character == ';' }) {
		client := dial(t, main.RemoteAddr().Network(), main.RemoteAddr().String(), protocol)
		client.sendCommands([]string{line})
		blocked = append(blocked, client)
		clustertest.WaitUntil(t, line+" blocks", func() error {
			if info := main.execute("info", "clients"); !bytes.Contains(info, fmt.Appendf(nil, "\nblocked_clients:%d\r", len(blocked))) {
				return fmt.Errorf("reply %q", info)
			}
			return nil
		})
	}
	lines := strings.Split(pipeline, ";")
	main.sendCommands(lines)
	for range lines {
		replies = append(replies, main.receiveReply())
	}
	for _, client := range blocked {
		replies = append(replies, client.receiveReply())
	}
	return replies
}

func TestSessionsMatchValkey(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	for _, protocol := range []int{resp.Protocol2, resp.Protocol3} {
		valkey, slotkv := startValkey(t, protocol), dial(t, "tcp", cluster.FindOwner(slot.HashKey([]byte("s"))).ClientAddress, protocol)
		for _, scenario := range sessionScenarios {
			expected := runSession(t, valkey, protocol, scenario.blockingCommands, scenario.pipeline)
			require.Equal(t, expected, runSession(t, slotkv, protocol, scenario.blockingCommands, scenario.pipeline), "%+v", scenario)
		}
	}
}
