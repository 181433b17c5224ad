package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// noShard is the shard of each member that is no replica.
	noShard       = ^api.ShardID(0)
	snapshotEvent = "installed a snapshot"
	// progressTimeout bounds each wait once no fault is active.
	progressTimeout = 60 * time.Second
)

// cluster is the shards and their controllers. Like all state of a schedule, it needs no lock.
type cluster struct {
	*simulator.World
	*settings
	nodes, spares, controllers []*member
	// auxiliaries holds the processes that features have added.
	auxiliaries []*member
	admin       *admin.Client
	// leaders holds the node of each shard that has last answered a request.
	leaders []*member
	// lastLeader has given the last answer, for lastSlot.
	lastLeader *member
	lastSlot   slot.ID
	events     map[string]bool
	// unconfirmedTermStarts are the times at which a node began to lead with an unconfirmed clock.
	unconfirmedTermStarts []time.Time
	// hasEndedProcess is set once any process has exited or been killed.
	hasEndedProcess bool
	// phase, if set, is a part of each failure.
	phase string
}

// member is a node, a controller or an auxiliary process, which is restarted whenever it ends.
type member struct {
	*simulator.Machine
	shard                      api.ShardID
	clientAddress, peerAddress string
	run                        func(context.Context) error
	// terminate is SIGTERM for the current process.
	terminate context.CancelFunc
	// downCount counts the faults that delay the restart.
	downCount int
	// confirmedProcess is the last process whose clock has been confirmed. Only the profiles of wrong clocks set it.
	confirmedProcess *simulator.Process
	// wasDownAtReplacement is set if the replacement of a running replica has started while downCount was not 0.
	wasDownAtReplacement bool
	// mayFail is set once its disk has had a fault, after which it may exit by itself.
	mayFail     bool
	lastLogLine string
}

func startCluster(world *simulator.World, chosen *settings) *cluster {
	c := &cluster{World: world, settings: chosen, leaders: make([]*member, chosen.shardCount), events: map[string]bool{}}
	c.Latency = c.networkLatency
	for index := range api.ReplicaCount + c.standbyCount {
		m := &member{Machine: world.NewMachine(fmt.Sprint("c", index)), shard: noShard, peerAddress: formatAddress(9000 + index)}
		m.run = func(ctx context.Context) error {
			return node.RunController(ctx, node.ControllerConfig{ProcessConfig: c.configureProcess(m), ShardCount: c.shardCount})
		}
		c.controllers = append(c.controllers, m)
	}
	for index := range c.shardCount * api.ReplicaCount {
		m := c.newNode(index, api.ShardID(index/api.ReplicaCount))
		c.nodes, c.leaders[m.shard] = append(c.nodes, m), m
	}
	for index := range c.spareCount {
		c.spares = append(c.spares, c.newNode(len(c.nodes)+index, noShard))
	}
	runHooks(c.features, c, func(f feature) func(*cluster) { return f.addProcesses })
	c.lastLeader = c.nodes[0]
	seeds := c.listSeeds()
	c.admin = admin.NewClient(seeds[0], seeds[1:]...)
	for _, m := range c.listMembers() {
		m.SyncLatency, m.ReadLatency = simulator.ChooseDuration(50*time.Microsecond, 3*time.Millisecond), c.readLatency
		go c.supervise(m)
	}
	return c
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// newNode returns a spare if initialShard is noShard.
func (c *cluster) newNode(index int, initialShard api.ShardID) *member {
	m := &member{
		Machine: c.NewMachine(fmt.Sprint("n", index)), shard: initialShard,
		clientAddress: formatAddress(7000 + index), peerAddress: formatAddress(8000 + index),
	}
	m.run = func(ctx context.Context) error {
		config := node.Config{
			ProcessConfig: c.configureProcess(m), Listen: m.clientAddress, MemoryBytes: c.storeKiB << 20, SlowThreshold: -1,
		}
		config.Machine = m.Name
		if c.locateNode != nil {
			config.Machine, config.Zone = c.locateNode(index)
		}
		if initialShard != noShard {
			config.Shard = &initialShard
		}
		return node.Run(ctx, config)
	}
	return m
}

// addProcess adds a member on a machine of its own, with two unused addresses. It is killed, terminated, paused and cut off
// like the others, and restarted whenever run returns. The end of ctx is SIGTERM.
func (c *cluster) addProcess(name string, run func(ctx context.Context, m *member) error) *member {
	index := len(c.auxiliaries)
	m := &member{Machine: c.NewMachine(name), shard: noShard}
	m.clientAddress, m.peerAddress = formatAddress(5000+index), formatAddress(6000+index)
	m.run = func(ctx context.Context) error { return run(ctx, m) }
	c.auxiliaries = append(c.auxiliaries, m)
	return m
}

func (c *cluster) configureProcess(m *member) node.ProcessConfig {
	config := node.ProcessConfig{Directory: m.Name, ClusterName: "simulation", PeerListen: m.peerAddress, Logger: slog.New(traceHandler{c, m})}
	for index, controller := range c.controllers {
		if index < api.ReplicaCount || controller == m {
			config.Controllers = append(config.Controllers, controller.peerAddress)
		}
	}
	return config
}

func (c *cluster) listSeeds() (clientAddresses []string) {
	for _, m := range c.nodes {
		clientAddresses = append(clientAddresses, m.clientAddress)
	}
	return clientAddresses
}

func (c *cluster) listMembers() []*member {
	return slices.Concat(c.nodes, c.spares, c.controllers, c.auxiliaries)
}

func (c *cluster) listReplicas(shard api.ShardID) []*member {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(m *member) bool { return m.shard != shard })
}

func (c *cluster) chooseOtherShard(shard api.ShardID) api.ShardID {
	return api.ShardID((int(shard) + 1 + rand.IntN(c.shardCount-1)) % c.shardCount)
}

func (c *cluster) findNode(clientAddress string) *member {
	nodes := slices.Concat(c.nodes, c.spares)
	index := slices.IndexFunc(nodes, func(m *member) bool { return m.clientAddress == clientAddress })
	if index < 0 {
		c.fail("no node has the address %q", clientAddress)
	}
	return nodes[index]
}

func (c *cluster) supervise(m *member) {
	for {
		ctx, terminate := context.WithCancel(context.Background())
		process := m.Start(func() error { return m.run(ctx) })
		m.terminate = terminate
		<-process.Ended
		c.Logf("%s has ended: %v", m.Name, process.Err)
		c.hasEndedProcess = true
		if process.Err != nil {
			c.recordEvent("a process fails")
			// A replica that needs a table which its peers have deleted restarts, and gets a snapshot.
			if !m.mayFail && !strings.Contains(m.lastLogLine, "no longer hold a staged table") {
				c.fail("%s has failed without a fault of its disk: %v", m.Name, process.Err)
			}
		}
		for time.Sleep(100 * time.Millisecond); m.downCount > 0; {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// waitUntil fails the schedule unless check succeeds within progressTimeout.
func (c *cluster) waitUntil(description string, check func(context.Context) error) {
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			c.fail("no progress: waited %v until %s: %v", progressTimeout, description, err)
		}
	}
}

// waitUntilHealthy returns the status once every node is a voter of a serving shard, and no migration is active.
func (c *cluster) waitUntilHealthy() (status api.ClusterStatus) {
	c.waitUntil("the cluster is healthy", func(ctx context.Context) (err error) {
		if status, err = c.admin.GetStatus(ctx); err != nil {
			return err
		}
		isHealthy := status.IsReady && status.ActiveMigrationCount == 0
		for _, shard := range status.Shards {
			for _, replica := range shard.Replicas {
				isHealthy = isHealthy && !replica.IsDown && (replica.Role == api.RoleLeader || replica.Role == api.RoleFollower)
			}
		}
		if !isHealthy {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
	c.applyAssignments(status)
	return status
}

// fail ends the schedule.
func (c *cluster) fail(format string, arguments ...any) {
	c.RunExternally(func() {
		c.Logf("the schedule has failed")
		if stacks := make([]byte, 4<<20); strings.HasPrefix(format, "no progress") {
			fmt.Printf("%s\n", stacks[:runtime.Stack(stacks, true)])
		}
		if c.phase != "" {
			format = c.phase + ": " + format
		}
		fmt.Printf(violationPrefix+format+"\n", arguments...)
		os.Exit(1)
	})
	select {}
}

// recordEvent notes that the schedule has reached a case, for the statistics of a run.
func (c *cluster) recordEvent(name string) { c.events[name] = true }

func (c *cluster) printEvents() {
	fmt.Println(eventsPrefix + strings.Join(slices.Sorted(maps.Keys(c.events)), ";"))
}

// traceHandler adds the log of a process to the trace. It takes no lock, which a killed process could keep.
type traceHandler struct {
	cluster *cluster
	member  *member
}

func (h traceHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h traceHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h traceHandler) WithGroup(string) slog.Handler { return h }

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	line := record.Message
	for attribute := range record.Attrs {
		line += " " + attribute.String()
	}
	if record.Message == snapshotEvent || record.Message == spoolEvent || record.Message == backlogLimitEvent {
		h.cluster.recordEvent(record.Message)
	}
	h.cluster.observeLogHolders(line)
	if record.Message == unconfirmedClockMessage {
		h.cluster.unconfirmedTermStarts = append(h.cluster.unconfirmedTermStarts, time.Now())
	}
	if record.Message == electionMessage && len(routers) > 0 && h.member.shard != noShard {
		h.cluster.leaders[h.member.shard] = h.member
	}
	h.member.lastLogLine = line
	h.cluster.Logf("%s %s %s", h.member.Name, record.Level, line)
	return nil
}
