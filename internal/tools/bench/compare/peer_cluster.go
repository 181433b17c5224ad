package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/tools/bench/migrator"
)

const (
	nodesPerShard     = localcluster.ReplicasPerShard
	clusterBusOffset  = 1000
	formationTimeout  = time.Minute
	formationInterval = 20 * time.Millisecond
)

// peerCluster is a Valkey, Redis or Kvrocks cluster on loopback. Every third node is a primary.
type peerCluster struct {
	shardCount int
	directory  string
	ports      *localcluster.PortReservation
	client     *admin.Client
	handles    []process.Handle
}

func startPeerCluster(ctx context.Context, config Config, s system, b benchmark) (cluster *peerCluster, err error) {
	executable, err := config.findPeerExecutable(s)
	if err != nil {
		return nil, err
	}
	p := &peerCluster{shardCount: b.shardCount}
	if p.ports, err = localcluster.ReserveBasePort(p.countNodes()); err != nil {
		return nil, err
	}
	p.client = admin.NewClient(p.getAddress(0))
	defer func() {
		if err != nil {
			err = errors.Join(err, p.destroy())
		}
	}()
	if p.directory, err = os.MkdirTemp(config.DataDirectory, s.name+"-"); err != nil {
		return nil, err
	}
	for index := range p.countNodes() {
		if err := p.startNode(index, executable, config.ServerCPUs, s, b); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, formationTimeout)
	defer cancel()
	if s.product == migrator.Kvrocks {
		return p, p.formCluster(ctx, p.listKvrocksCommands)
	}
	// At the default ping interval, the map takes 8 s to converge.
	return p, errors.Join(p.setPingInterval(ctx, 100), p.formCluster(ctx, p.listGossipCommands), p.setPingInterval(ctx, 0))
}

// setPingInterval restores the default if millis is 0.
func (p *peerCluster) setPingInterval(ctx context.Context, millis int) (err error) {
	for index := 0; index < p.countNodes() && err == nil; index++ {
		err = p.waitForReply(ctx, index, "OK", "CONFIG", "SET", "cluster-ping-interval", millis)
	}
	return err
}

func (p *peerCluster) destroy() error {
	defer p.ports.Release()
	p.client.Close()
	return errors.Join(process.Kill(p.handles...), os.RemoveAll(p.directory))
}

func (p *peerCluster) countNodes() int             { return p.shardCount * nodesPerShard }
func (p *peerCluster) getPort(index int) int       { return p.ports.BasePort + index }
func (p *peerCluster) getAddress(index int) string { return fmt.Sprint("127.0.0.1:", p.getPort(index)) }

func (p *peerCluster) getLogPath(index int) string {
	return filepath.Join(p.directory, strconv.Itoa(index)+".log")
}

func findPrimary(index int) int { return index - index%nodesPerShard }

func (p *peerCluster) getSlots(index int) slot.Range {
	shard := index / nodesPerShard
	return slot.Range{First: slot.ID(shard * slot.Count / p.shardCount), Last: slot.ID((shard+1)*slot.Count/p.shardCount - 1)}
}

func (p *peerCluster) startNode(index int, executable, cpus string, s system, b benchmark) error {
	directory := filepath.Join(p.directory, strconv.Itoa(index))
	settings := append(s.listSettings(b, index == findPrimary(index)),
		"bind 127.0.0.1", fmt.Sprint("port ", p.getPort(index)), fmt.Sprintf("dir %q", directory), "cluster-enabled yes")
	args := []string{executable, "-c", directory + ".conf"}
	if s.product != migrator.Kvrocks {
		settings = append(settings, fmt.Sprint("cluster-port ", p.getPort(index)+clusterBusOffset))
		args = []string{executable, directory + ".conf"}
	}
	err := errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(directory+".conf", []byte(strings.Join(settings, "\n")+"\n"), 0o644))
	if err != nil {
		return err
	}
	handle, err := process.Start(process.Spec{Args: args, LogPath: p.getLogPath(index), CPUs: cpus})
	p.handles = append(p.handles, handle)
	return err
}

func (p *peerCluster) listGossipCommands(ctx context.Context, index int) (commands [][]any, err error) {
	if index == findPrimary(index) {
		slots := p.getSlots(index)
		commands = append(commands,
			[]any{"CLUSTER", "SET-CONFIG-EPOCH", index + 1}, []any{"CLUSTER", "ADDSLOTSRANGE", int(slots.First), int(slots.Last)})
	}
	for other := range index {
		commands = append(commands, []any{"CLUSTER", "MEET", "127.0.0.1", p.getPort(other), p.getPort(other) + clusterBusOffset})
	}
	if index == findPrimary(index) {
		return commands, nil
	}
	primaryID, err := p.client.Do(ctx, p.getAddress(findPrimary(index)), "CLUSTER", "MYID")
	return append(commands, []any{"CLUSTER", "REPLICATE", string(primaryID.Bytes)}), err
}

// listKvrocksCommands sends the whole topology, because Kvrocks has no cluster bus.
func (p *peerCluster) listKvrocksCommands(_ context.Context, index int) ([][]any, error) {
	const idFormat = "%040d"
	var topology strings.Builder
	for node := range p.countNodes() {
		role := fmt.Sprintf("slave "+idFormat, findPrimary(node))
		if node == findPrimary(node) {
			role = "master - " + p.getSlots(node).String()
		}
		fmt.Fprintf(&topology, idFormat+" 127.0.0.1 %d %s\n", node, p.getPort(node), role)
	}
	return [][]any{{"CLUSTERX", "SETNODEID", fmt.Sprintf(idFormat, index)}, {"CLUSTERX", "SETNODES", topology.String(), 1}}, nil
}

func (p *peerCluster) formCluster(ctx context.Context, listCommands func(context.Context, int) ([][]any, error)) error {
	for index := range p.countNodes() {
		commands, err := listCommands(ctx, index)
		if err != nil {
			return err
		}
		for _, args := range commands {
			if err := p.waitForReply(ctx, index, "", args...); err != nil {
				return err
			}
		}
	}
	for index := range p.countNodes() {
		err := p.waitForReply(ctx, index, "cluster_state:ok", "CLUSTER", "INFO")
		if err == nil && index != findPrimary(index) {
			err = p.waitForReply(ctx, index, "master_link_status:up", "INFO", "replication")
		}
		if err == nil {
			err = p.waitForReplicasInMap(ctx, index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForReplicasInMap matters because the benchmark sums the CPU time of the nodes in CLUSTER SLOTS.
// That reply omits a replica until it has replicated something, so each attempt writes a key.
func (p *peerCluster) waitForReplicasInMap(ctx context.Context, index int) error {
	return p.pollNode(ctx, index, func() error {
		shards, err := p.client.ReadShards(ctx, p.getAddress(index))
		for _, shard := range shards {
			if len(shard.Replicas) != nodesPerShard-1 {
				err = fmt.Errorf("the map lists %d replicas of %s", len(shard.Replicas), shard.Primary)
				key := slot.MakeKey(shard.Slots.ListRanges()[0].First, "probe")
				_, setErr := p.client.Do(ctx, shard.Primary, "SET", key, "", "EX", 1)
				err = errors.Join(err, setErr)
			}
		}
		return err
	})
}

func (p *peerCluster) waitForReply(ctx context.Context, index int, expectedText string, args ...any) error {
	return p.pollNode(ctx, index, func() error {
		reply, err := p.client.Do(ctx, p.getAddress(index), args...)
		if err == nil && !strings.Contains(string(reply.Bytes), expectedText) {
			err = fmt.Errorf("the reply lacks %q", expectedText)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", args, err)
		}
		return nil
	})
}

func (p *peerCluster) pollNode(ctx context.Context, index int, attempt func() error) error {
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !p.handles[index].IsRunning() || clock.Sleep(ctx, formationInterval) != nil {
			return fmt.Errorf("node %s: %w; its log ends with:\n%s", p.getAddress(index), err, process.ReadLogTail(p.getLogPath(index), 5))
		}
	}
}
