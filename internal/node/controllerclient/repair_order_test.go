package controllerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// "b" moves to "e", and "d" replaces "c", which is down.
func TestRepairPrecedesASlowerMoveIfThePlacementIsSafe(t *testing.T) {
	record, repaired := api.ShardRecord{Replicas: []string{"a", "e", "d"}, Retiring: []string{"b", "c"}}, []string{"a", "b", "d"}
	for name, test := range map[string]struct {
		moveIndex, repairIndex uint64
		listed                 []string
		sharesZone, hasEnded   bool
		expected               []string
	}{
		"repair is ready":           {repairIndex: 1000, expected: repaired},
		"repair lags":               {repairIndex: 100, expected: record.Replicas},
		"repair lags after a start": {repairIndex: 100, listed: repaired, expected: repaired},
		"both are ready":            {moveIndex: 1000, repairIndex: 1000, expected: record.Replicas},
		"only the move is ready":    {moveIndex: 1000, expected: record.Replicas},
		"b and d share a zone":      {repairIndex: 1000, sharesZone: true, expected: record.Replicas},
		"repair has ended":          {repairIndex: 1000, listed: repaired, hasEnded: true, expected: record.Replicas},
	} {
		status := replica.Status{CommitIndex: 1000, Addresses: test.listed, Members: []replica.MemberStatus{
			{Address: "a", IsVoter: true, IsActive: true}, {Address: "b", IsVoter: true, IsActive: true}, {Address: "c", IsVoter: !test.hasEnded},
			{Address: "d", IsVoter: test.hasEnded, IsActive: true, MatchIndex: test.repairIndex}, {Address: "e", IsActive: true, MatchIndex: test.moveIndex},
		}}
		getNode := func(address string) api.NodeRecord {
			node := api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: address, Machine: address, Zone: address}, IsDown: address == "c"}
			if test.sharesZone && address == "d" {
				node.Zone = "b"
			}
			return node
		}
		require.Equal(t, test.expected, listNextAddresses(status, record, getNode), name)
	}
}

// "holder" waits to move to "moved", and "repair" replaces "dead".
func TestLogHolderStandsInForTheSpareOfItsOwnZoneOrMachine(t *testing.T) {
	record := api.ShardRecord{Replicas: []string{"kept", "moved", "repair"}, Retiring: []string{"holder", "dead"}}
	for _, test := range []struct{ repairZone, repairMachine, expected string }{
		{"repair", "repair", "moved"}, {"holder", "repair", "repair"}, {"holder", "holder", "repair"},
	} {
		getNode := func(address string) api.NodeRecord {
			node := api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: address, Machine: address, Zone: address}}
			if address == "repair" {
				node.Zone, node.Machine = test.repairZone, test.repairMachine
			}
			return node
		}
		require.Equal(t, test.expected, chooseDeferredSpare(record, "holder", []string{"moved", "repair"}, getNode), "%+v", test)
	}
}
