package server

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// fakeAdmin is a controller that admits migrations and cancels them at once.
type fakeAdmin struct {
	mutex      sync.Mutex
	migrations []api.Migration
}

func (a *fakeAdmin) CallController(_ context.Context, method string, encoded []byte) ([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch method {
	case api.AdmitMigrations.Name():
		var request api.AdmitRequest
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		for _, move := range request.Moves {
			spec := api.MigrationSpec{ID: 7, Slots: move.Slots, Source: *request.Source, Destination: move.Destination}
			a.migrations = append(a.migrations, api.Migration{MigrationSpec: spec, State: api.MigrationSnapshotting})
		}
	case api.CancelMigration.Name():
		a.migrations[0].State = api.MigrationCancelled
		return json.Marshal(a.migrations[0])
	}
	return json.Marshal(a.migrations)
}

func (*fakeAdmin) CallNode(_ context.Context, method string, _ []byte) ([]byte, error) {
	return nil, fmt.Errorf("method %q is unknown", method)
}

func TestMigrationCommands(t *testing.T) {
	s := startTestShard(t, Config{Admin: &fakeAdmin{}})
	client, target, self := s.connect(), topology.DeriveNodeID(foreignAddress), s.findLeader().view.GetSelf().ID
	const migrate = "CLUSTER MIGRATESLOTS SLOTSRANGE "
	client.requireExchange(
		"CLUSTER CANCELSLOTMIGRATIONS", "-ERR No migrations ongoing",
		migrate+"9000 9001 NODE "+target, "-ERR Slots are not served by this node.",
		migrate+"0 9000 NODE "+target, "-ERR Requested slots span multiple shards",
		migrate+"0 1 NODE "+self, "-ERR Target node can not be this node.",
		migrate+"0 1 NODE nobody", "-ERR Unknown node name: nobody",
		migrate+"5 1 NODE "+target, "-ERR Start slot number 5 is greater than end slot number 1",
		migrate+"0 16384 NODE "+target, "-ERR Invalid or out of range slot",
		migrate+"0 5 5 6 NODE "+target, "-ERR Slot ranges in migrations overlap",
		migrate+"0 5 6 NODE "+target, "-ERR syntax error",
		"CLUSTER GETSLOTMIGRATIONS", "*0",
		migrate+"0 10 20 20 NODE "+target, "+OK",
		migrate+"10 12 NODE "+target, "-ERR I am already migrating slot 10.",
		"CLUSTER CANCELSLOTMIGRATIONS", "+OK",
		"SLOTKV NODE nope {}", `-ERR method "nope" is unknown`,
		"SLOTKV CONTROLLER migration.list "+strings.Repeat("1", 300_000), "-ERR the request has 300000 bytes, expected at most 262144",
	)
	status := client.call("CLUSTER GETSLOTMIGRATIONS")
	require.Contains(t, status, "operation $6 EXPORT $11 slot_ranges $10 0-10 20-20 $11 target_node $40 "+target+" $11 source_node $40 "+self)
	require.Contains(t, status, "state $9 cancelled")
}

func TestSessionCommands(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange(
		"HELLO 4", "-NOPROTO unsupported protocol version",
		"GET {b}k", "$-1",
		"HELLO 3 SETNAME shop", "%7 $6 server $5 redis $7 version $5 7.4.0 $5 proto :3 $2 id :1 $4 mode $7 cluster $4 role $6 master $7 modules *0",
		"GET {b}k", "_",
		"CLIENT GETNAME", "$4 shop",
		"CLIENT SETINFO lib-name test", "+OK",
		"CLIENT SETNAME a\nb", "-ERR Client names cannot contain spaces, newlines or special characters.",
		"CONFIG GET save DATA*", "%2 $9 databases $1 1 $4 save $0 ",
		"SELECT 1", "-ERR SELECT is not allowed in cluster mode",
	)
	other := s.connect()
	require.Regexp(t, `id=1 .* name=shop .* cmd=select user=default resp=3 lib-name=test`, other.call("CLIENT LIST"))
	client.requireExchange("RESET", "+RESET", "CLIENT GETNAME", "$-1")
	other.requireExchange("CLIENT KILL ID 1", ":1")
	client.requireClosed()
}

func TestInfoDescribesProcessAndRole(t *testing.T) {
	s := startTestShard(t, Config{})
	leader, follower := s.connect(), dialTestClient(t, s.findFollowers()[0].address)
	leader.requireExchange("SET {b}k 1", "+OK", "WAIT 2 0", ":2")
	info := leader.call("INFO")
	for _, expected := range []string{fmt.Sprintf("process_id:%d ", os.Getpid()), "used_cpu_user:", "role:master", "cluster_enabled:1", "loading:0"} {
		require.Contains(t, info, expected)
	}
	_, port := topology.SplitAddress(s.findLeader().address)
	require.Regexp(t, fmt.Sprintf(`^\$\d+ # Replication role:slave master_host:127.0.0.1 master_port:%d `, port), follower.call("INFO replication"))
	require.Contains(t, follower.call("ROLE"), fmt.Sprintf("slave $9 127.0.0.1 :%d", port))
	require.Contains(t, leader.call("ROLE"), "master")
}

func TestSlotInspection(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	client.requireExchange(
		"MSET {b}1 x {b}2 x", "+OK", "SET {c}1 x", "+OK",
		"CLUSTER KEYSLOT {b}1", ":3300",
		"CLUSTER COUNTKEYSINSLOT 3300", ":2", "CLUSTER COUNTKEYSINSLOT 16000", ":0",
		"CLUSTER COUNTKEYSINSLOT -1", "-ERR Invalid or out of range slot",
		"CLUSTER GETKEYSINSLOT 7365 10", "*1 $4 {c}1",
		"CLUSTER SLOT-STATS SLOTSRANGE 9000 9001", "*0",
	)
	require.Regexp(t, `^\*2 \*2 :3300 \*8 \$9 key-count :2 .* \*2 :7365 \*8 \$9 key-count :1 `, client.call("CLUSTER SLOT-STATS ORDERBY key-count LIMIT 2"))
	require.Regexp(t, `^\*2 \*2 :8190 .* \*2 :8191 `, client.call("CLUSTER SLOT-STATS SLOTSRANGE 8190 8200"))
}

func TestLargeTopologyRepliesKeepTheirPositionInAPipeline(t *testing.T) {
	s := startTestShard(t, Config{})
	var evenSlots slot.Set
	for id := slot.ID(0); id < slot.Count/2; id += 2 {
		evenSlots.Add(id)
	}
	view, client := s.findLeader().view, s.connect()
	view.ObserveOwnership(evenSlots, 1, 2)
	var nodes resp.Writer
	nodes.WriteBulk(view.GetEncodedNodes())
	client.send("INCR {c}k", "CLUSTER SLOTS", "CLUSTER NODES", "INCR {c}k", "CLUSTER SHARDS")
	for _, expected := range [][]byte{[]byte(":1\r\n"), view.GetEncodedSlots(2), nodes.Bytes(), []byte(":2\r\n"), view.GetEncodedShards(2)} {
		reply, err := client.reader.ReadRaw()
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, reply), "expected %.40q, got %.40q", expected, reply)
	}
}
