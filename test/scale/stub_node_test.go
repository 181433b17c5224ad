package scale

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/node/controllerclient"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	// workerVariable holds the workerConfig of a process that runs stub nodes.
	workerVariable  = "SLOTKV_STUB_NODES"
	nodesPerMachine = 12
	// The delays are those of real nodes.
	electionDelay     = 600 * time.Millisecond
	migrationDuration = 500 * time.Millisecond
)

// workerConfig describes the nodes of one zone, which has one replica of each shard.
type workerConfig struct {
	Zone, ShardCount                     int
	Controllers                          []string
	ClusterName, Directory, TLSDirectory string
}

// runWorker runs stub nodes until its input ends. For each line with the name of a zone, it elects leaders outside of
// that zone, and prints a line once the first node of no machine names a leader in it.
func runWorker(encodedConfig string) error {
	var config workerConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var group errgroup.Group
	nodes := make([]*stubNode, config.ShardCount)
	for index := range nodes {
		nodes[index] = &stubNode{shardID: api.ShardID(index)}
		if err := nodes[index].start(ctx, &group, config); err != nil {
			return err
		}
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		time.Sleep(electionDelay)
		for _, node := range nodes {
			node.electLeaderOutside(lines.Text())
		}
		var checks sync.WaitGroup
		for machine := range slices.Chunk(nodes, nodesPerMachine) {
			checks.Go(func() { machine[0].waitForLeadersOutside(lines.Text()) })
		}
		checks.Wait()
		fmt.Println("maps are current")
	}
	cancel()
	return group.Wait()
}

// stubNode runs the real controllerclient and transport without a store or a Raft group. The methods of the
// embedded interfaces are those that a healthy shard never needs.
type stubNode struct {
	controllerclient.Host
	controllerclient.Shard
	controllerclient.Replica
	controllerclient.Ownership

	shardID api.ShardID
	view    *topology.View
	// index advances with each status, as that of a shard with traffic does.
	index      atomic.Uint64
	ownedSlots slot.Set
}

func (n *stubNode) start(ctx context.Context, group *errgroup.Group, config workerConfig) error {
	credentials, err := auth.ServerOptions{TLSDirectory: config.TLSDirectory}.Load()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address, zone := listener.Addr().String(), formatZone(config.Zone)
	machine := fmt.Sprint(zone, "-machine", n.shardID/nodesPerMachine)
	n.view = topology.NewView(api.NodeIdentity{PeerAddress: address, ClientAddress: address, Zone: zone, Machine: machine})
	endpoint := transport.NewEndpoint(transport.Config{Address: address, ClusterName: config.ClusterName, TLS: credentials.PeerTLS})
	context.AfterFunc(ctx, func() { endpoint.Close() })
	group.Go(func() error { return endpoint.Serve(listener) })
	controllers := endpoint.NewGroup(config.Controllers)
	api.BeginExport.Handle(endpoint, func(_ context.Context, spec api.MigrationSpec) (api.Migration, error) {
		time.AfterFunc(migrationDuration, func() {
			// The controller asks again after a failure.
			_, _ = api.ReportMigration.CallLeader(ctx, controllers, api.Migration{MigrationSpec: spec, State: api.MigrationSucceeded})
		})
		return api.Migration{MigrationSpec: spec, State: api.MigrationSnapshotting}, nil
	})
	directory := filepath.Join(config.Directory, address)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	process := api.ProcessReport{ProcessIdentity: api.ProcessIdentity{StartedAt: time.Now().UTC()}, SupportedVersion: clusterversion.Latest}
	group.Go(func() error {
		return controllerclient.Run(ctx, controllerclient.Config{
			Directory: directory, Endpoint: endpoint, Controllers: addresslist.New(endpoint, config.Controllers, "", slog.Default()),
			ClusterName: config.ClusterName, Shard: &n.shardID,
			View: n.view, Host: n, Logger: slog.New(slog.DiscardHandler), DescribeProcess: func() api.ProcessReport { return process },
		})
	})
	return nil
}

func formatZone(index int) string { return fmt.Sprint("zone", index) }

func (n *stubNode) electLeaderOutside(zone string) {
	isInZone := func(address string) bool {
		node, _ := n.view.GetNode(address)
		return node.Zone == zone
	}
	if _, shard, _ := n.view.GetAssignment(); isInZone(shard.Leader) {
		survivors := slices.DeleteFunc(slices.Clone(shard.Replicas), isInZone)
		n.view.ObserveLeader(n.shardID, survivors[int(n.shardID)%len(survivors)], shard.Term+1)
	}
}

func (n *stubNode) waitForLeadersOutside(zone string) {
	for ids := n.view.ListShardIDs(); len(ids) > 0; {
		changed := n.view.GetMemberChangeSignal()
		if shard, _ := n.view.GetShard(ids[0]); shard.Primary.Zone == zone || shard.Primary.PeerAddress != shard.Leader {
			<-changed
		} else {
			ids = ids[1:]
		}
	}
}

func (n *stubNode) OpenShard(_ string, assignment api.Assignment) (controllerclient.Shard, controllerclient.Replica, error) {
	n.ownedSlots = assignment.InitialSlots
	n.view.ObserveLeader(n.shardID, assignment.Peers[0], 2)
	return n, n, nil
}

func (n *stubNode) GetStatus() replica.Status {
	self, shard, _ := n.view.GetAssignment()
	status := replica.Status{
		Role: replica.RoleFollower, Leader: shard.Leader, Term: shard.Term, GroupID: 1, AppliedIndex: n.index.Add(1),
		IsDiskProven: true, ClusterVersion: clusterversion.Latest, Addresses: slices.Sorted(slices.Values(shard.Replicas)),
	}
	if shard.Leader == self.PeerAddress {
		status.Role = replica.RoleLeader
	}
	for _, address := range shard.Replicas {
		status.Members = append(status.Members, replica.MemberStatus{Address: address, IsVoter: true, IsActive: true})
	}
	return status
}

func (n *stubNode) GetLeader() (peerAddress string, term uint64) {
	_, shard, _ := n.view.GetAssignment()
	return shard.Leader, shard.Term
}

func (n *stubNode) IsLeader() bool {
	self, shard, _ := n.view.GetAssignment()
	return shard.Leader == self.PeerAddress
}

func (n *stubNode) CollectLoad() api.LoadSample {
	id, _ := n.ownedSlots.FindNext(0)
	count := uint64(time.Now().UnixMilli())
	return api.LoadSample{Slots: []api.SlotCounters{{Slot: id, Operations: count, WriteBytes: count, CPUMicros: count}}, LatencyMicros: rand.Float64()}
}

func (n *stubNode) GetOwnedSlots() slot.Set                               { return n.ownedSlots }
func (n *stubNode) GetOwnership() controllerclient.Ownership              { return n }
func (n *stubNode) ListLastLogHolders(context.Context, []string) []string { return nil }
func (*stubNode) SetPeers([]string)                                       {}
func (*stubNode) EstimateBytes(slot.Set) int64                            { return 0 }
func (*stubNode) IsFenced(slot.ID) bool                                   { return false }
func (*stubNode) CountRestoreSteps() uint64                               { return 0 }
func (*stubNode) GetHighestEpoch() api.Epoch                              { return api.InitialEpoch }
func (*stubNode) NeedsRepair([]api.Ownership) bool                        { return false }
func (*stubNode) GetCatalog() catalog.Catalog                             { return nil }
func (*stubNode) ListLostHandoffs() []api.Epoch                           { return nil }
func (*stubNode) ListImports() []api.MigrationSpec                        { return nil }
