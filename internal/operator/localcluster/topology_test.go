package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testTopology = `shards = 7
memory = "256MiB"
users_file = "users.toml"

[[machines]]
hosts = ["control{1..3}"]
controller = true

[[machines]]
hosts = ["db{01..02}"]
zone = "a"
nodes = 4

[[machines]]
hosts = ["db{03..04}"]
zone = "b"
nodes = 4

[[machines]]
hosts = ["db05", "db06"]
zone = "c"
nodes = 4
`

func buildTestManifest(directory, content, host string) (*Manifest, error) {
	path := filepath.Join(directory, "topology.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		return nil, err
	}
	topology, err := ReadTopology(path)
	if err != nil {
		return nil, err
	}
	return topology.BuildManifest(host)
}

func TestTopologySpreadsEachShardOverZones(t *testing.T) {
	directory, zonesByShard := t.TempDir(), map[int][]string{}
	for number := 1; number <= 6; number++ {
		manifest, err := buildTestManifest(directory, testTopology, fmt.Sprintf("db%02d", number))
		require.NoError(t, err)
		require.Equal(t, []string{"control1:10000", "control2:10000", "control3:10000"}, manifest.ControllerAddresses)
		require.Equal(t, []string{"--users-file", filepath.Join(directory, "users.toml")}, manifest.NodeArgs)
		for _, node := range manifest.ListNodes() {
			zonesByShard[node.Shard] = append(zonesByShard[node.Shard], node.Zone)
		}
	}
	require.Len(t, zonesByShard, 8)
	for shard, zones := range zonesByShard {
		require.Equal(t, []string{"a", "b", "c"}, zones, "shard %d", shard)
	}
}

func TestTopologySavedOnWindowsReadsLikeACleanOne(t *testing.T) {
	directory := t.TempDir()
	expected, err := buildTestManifest(directory, testTopology, "db05")
	require.NoError(t, err)
	saved := "\uFEFF" + strings.NewReplacer("\n", "\r\n", "shards", "Shards", "[[machines]]", "[[Machines]]", "db05", "DB05").Replace(testTopology)
	actual, err := buildTestManifest(directory, saved, "Db05")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTopologyKeysAcceptHyphens(t *testing.T) {
	directory := t.TempDir()
	expected, err := buildTestManifest(directory, "cluster_name = 'a-b'\nlisten_host = '127.0.0.2'\n"+testTopology, "db05")
	require.NoError(t, err)
	actual, err := buildTestManifest(directory, "cluster-name = 'a-b'\n'listen-host' = '127.0.0.2'\n"+testTopology, "db05")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestInvalidTopologiesAreRejected(t *testing.T) {
	for _, test := range []struct{ old, replacement, expectedMessage string }{
		{"shards = 7", "shards = 9", "too few nodes"},
		{"shards = 7", "shard = 7", `topology.toml:1: unknown key "shard"`},
		{"shards = 7", "version = 2", "version 2"},
		{`"256MiB"`, "256MiB", "topology.toml:2:"},
		{"256MiB", "much", "memory is"},
		{"256MiB", "1,5GiB", "is ambiguous"},
		{"db06", "db06,db07", "neither a name"},
		{"{1..3}", "{1..2}", "expected 3 or 5"},
		{"{1..3}", "{3..1}", "host range"},
		{"db06", "db01", "listed twice"},
		{"db05", "db07", "no process on host"},
	} {
		_, err := buildTestManifest(t.TempDir(), strings.Replace(testTopology, test.old, test.replacement, 1), "db05")
		require.ErrorContains(t, err, test.expectedMessage)
	}
}

func TestLayoutKeepsEveryPortDistinctAndWithinItsSpan(t *testing.T) {
	const basePort = 20_000
	manifest, err := Layout{ShardCount: 333, SpareCount: 1, BasePort: basePort}.BuildManifest()
	require.NoError(t, err)
	isFree := map[string]bool{}
	for port := basePort; port < basePort+4000; port++ {
		isFree[joinHostPort(loopbackHost, port)] = true
	}
	for _, process := range manifest.Processes {
		for _, address := range process.listListenAddresses() {
			require.True(t, isFree[address], address)
			delete(isFree, address)
		}
	}
	for index, seed := range manifest.ListSeeds() {
		require.Equal(t, joinHostPort(loopbackHost, basePort+index), seed)
	}
}

func TestTopologyOfFourZonesGivesEachShardThree(t *testing.T) {
	topology := Topology{ShardCount: 4, BasePort: defaultBasePort}
	for index := range 12 {
		topology.Machines = append(topology.Machines,
			MachineGroup{Hosts: []string{fmt.Sprint("db", index)}, Zone: fmt.Sprint("zone", index/3), NodeCount: 1, HasController: index < 3})
	}
	zonesByShard := map[int][]string{}
	for _, group := range topology.Machines {
		manifest, err := topology.BuildManifest(group.Hosts[0])
		require.NoError(t, err)
		node := manifest.ListNodes()[0]
		require.NotContains(t, zonesByShard[node.Shard], node.Zone, "shard %d", node.Shard)
		zonesByShard[node.Shard] = append(zonesByShard[node.Shard], node.Zone)
	}
}

func TestTopologyWithAMajorityInOneZoneNeedsAnOverride(t *testing.T) {
	topology := Topology{ShardCount: 1, Machines: []MachineGroup{
		{Hosts: []string{"db{1..4}"}, Zone: "a", NodeCount: 1},
		{Hosts: []string{"db5"}, Zone: "b", NodeCount: 1},
		{Hosts: []string{"db6"}, Zone: "c", NodeCount: 1},
	}}
	share := &Manifest{Processes: []*Process{{Kind: KindController}}}
	require.NoError(t, topology.CheckPlacement(share))
	topology.ShardCount = 2
	require.NoError(t, topology.CheckPlacement(&Manifest{}), "a machine without a controller may join a formed cluster")
	require.ErrorContains(t, topology.CheckPlacement(share), "shard 1 would have 3 of 3 replicas in zone a")
	topology.AllowsUnsafePlacement = true
	require.NoError(t, topology.CheckPlacement(share))
}
