package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/process"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	probeTimeout          = 5 * time.Second
	launchTimeout         = 2 * time.Minute
	failureLogLineCount   = 10
)

// WaitUntilReady returns once each node among processes knows a leader for every
// slot and all those leaders serve reads, and each router answers. If processes include a quorum of the
// controllers, it waits until they agree. It fails at once if one of processes exits.
func (c *Cluster) WaitUntilReady(ctx context.Context, processes []*Process) error {
	started := Manifest{Processes: processes}
	seeds := started.ListSeeds()
	routers := started.ListRouterAddresses()
	if len(seeds)+len(routers) == 0 {
		return c.CheckRunning(processes)
	}
	client := c.newClient(slices.Concat(seeds, routers)[:max(len(seeds), 1)]) // The routers serve no call of the controllers.
	defer client.Close()
	if len(seeds) > 0 && len(started.ListControllers()) > len(c.ControllerAddresses)/2 {
		err := c.pollWhileRunning(ctx, processes, func(ctx context.Context) error { return probeStatus(ctx, client, seeds) })
		if err != nil {
			return err
		}
	}
	servedSlots := map[string]slot.ID{}
	for _, seed := range seeds {
		err := c.pollWhileRunning(ctx, processes, func(ctx context.Context) error {
			return probeSlotMap(ctx, client, seed, servedSlots)
		})
		if err != nil {
			return err
		}
	}
	for _, router := range routers {
		// A router answers only after a node has confirmed the client's rights.
		err := c.pollWhileRunning(ctx, processes, func(ctx context.Context) error {
			_, err := client.Do(ctx, router, "PING")
			return err
		})
		if err != nil {
			return fmt.Errorf("router %s: %w", router, err)
		}
	}
	return c.CheckRunning(processes)
}

// probeStatus requires that the controller sees every shard serving and knows every node of clientAddresses.
func probeStatus(ctx context.Context, client *admin.Client, clientAddresses []string) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !status.IsReady {
		return fmt.Errorf("the controller does not see every shard serving; warnings: %q", status.Warnings)
	}
	nodes := status.Spares
	for _, shard := range status.Shards {
		nodes = append(nodes, shard.Replicas...)
	}
	isUp := map[string]bool{}
	for _, node := range nodes {
		isUp[node.ClientAddress] = !node.IsDown
	}
	for _, address := range clientAddresses {
		if !isUp[address] {
			return fmt.Errorf("the controller has no heartbeat from node %s", address)
		}
	}
	return nil
}

// WaitUntilListening returns once p accepts connections, whatever the state of its shard.
func (c *Cluster) WaitUntilListening(ctx context.Context, p *Process) error {
	return c.pollWhileRunning(ctx, []*Process{p}, func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", p.GetListenAddress(cmp.Or(p.ClientAddress, p.PeerAddress)))
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

func (c *Cluster) pollWhileRunning(ctx context.Context, processes []*Process, probe func(context.Context) error) error {
	var lastErr error
	for {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeContext)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if err := c.CheckRunning(processes); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster in %s is not ready (%w): %w", c.Directory, context.Cause(ctx), lastErr)
		case <-time.After(readinessPollInterval + time.Duration(len(processes))*time.Millisecond):
		}
	}
}

// CheckRunning returns an error, with the end of its log, if one of processes has exited.
func (c *Cluster) CheckRunning(processes []*Process) error {
	for _, p := range processes {
		if !c.IsRunning(p) {
			return fmt.Errorf("%s has exited; %s ends with:\n%s",
				p.Name, c.GetLogPath(p), process.ReadLogTail(c.GetLogPath(p), failureLogLineCount))
		}
	}
	return nil
}

// probeSlotMap probes one slot of each leader in the map of a node, unless servedSlots shows that it has served that slot.
func probeSlotMap(ctx context.Context, client *admin.Client, address string, servedSlots map[string]slot.ID) error {
	shards, err := client.ReadAllShards(ctx, address)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		id, _ := shard.Slots.FindNext(0)
		if servedID, ok := servedSlots[shard.Primary]; ok && servedID == id {
			continue
		}
		if err := probeSlot(ctx, client, shard.Primary, id); err != nil {
			return fmt.Errorf("%s names %s for slot %d, which answers: %w", address, shard.Primary, id, err)
		}
		servedSlots[shard.Primary] = id
	}
	return nil
}

// probeSlot requires that the node at address serves slot id. Like a read of a key, SLOT-STATS needs
// a leader that a quorum confirms, but it does not count as load on the slot.
func probeSlot(ctx context.Context, client *admin.Client, address string, id slot.ID) error {
	rows, err := client.Do(ctx, address, "CLUSTER", "SLOT-STATS", "SLOTSRANGE", int(id), int(id))
	if err == nil && len(rows.Elements) == 0 {
		return errors.New("the shard does not own the slot")
	}
	return err
}

// Launch starts every stopped process, waits until the cluster is ready, and returns a client of it.
func (c *Cluster) Launch(ctx context.Context) (*admin.Client, error) {
	if err := c.Start(c.ListStopped()...); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	if err := c.WaitUntilReady(ctx, c.Processes); err != nil {
		return nil, err
	}
	return c.newClient(c.ListSeeds()), nil
}

func (c *Cluster) newClient(seeds []string) *admin.Client {
	client := admin.NewClient(seeds[0], seeds[1:]...)
	client.Credentials = c.Credentials
	if !c.UsesClientTLS() {
		client.Credentials.TLS = nil
	}
	return client
}

// UsesClientTLS reports whether connections to the client and HTTP ports need TLS.
func (c *Cluster) UsesClientTLS() bool {
	return c.Credentials.TLS != nil && !slices.Contains(c.NodeArgs, "--plaintext-clients")
}
