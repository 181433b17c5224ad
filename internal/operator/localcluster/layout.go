package localcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"strconv"
	"strings"
	"syscall"
)

// Offsets from a machine's base port. Each process adds its index.
const (
	peerPortOffset           = 1000
	httpPortOffset           = 2000
	controllerPortOffset     = 3000
	controllerHTTPPortOffset = 3010
	routerPortOffset         = 3020
	routerHTTPPortOffset     = 3030
	portSpan                 = 4000
	maxNodesPerMachine       = peerPortOffset
	maxPort                  = 65535
)

const (
	loopbackHost = "127.0.0.1"
	// proxyHost is where a cluster with Layout.UsesProxies advertises its peer ports.
	proxyHost            = "127.0.0.2"
	localControllerCount = 3
)

// Layout describes a whole cluster on loopback. Node i belongs to shard i/3, and spares come last.
type Layout struct {
	ShardCount  int
	SpareCount  int
	RouterCount int
	BasePort    int
	// UsesProxies advertises peer addresses that the processes do not bind. The
	// caller forwards each to Process.GetListenAddress, and can so inject partitions.
	UsesProxies bool
}

// CountNodes returns the number of nodes, spares included.
func (l Layout) CountNodes() int { return l.ShardCount*ReplicasPerShard + l.SpareCount }

// BuildManifest returns the manifest of a new cluster with a random name.
func (l Layout) BuildManifest() (*Manifest, error) {
	switch {
	case l.ShardCount < 1:
		return nil, fmt.Errorf("shard count is %d, expected at least 1", l.ShardCount)
	case l.SpareCount < 0:
		return nil, fmt.Errorf("spare count is %d, expected at least 0", l.SpareCount)
	case max(l.ShardCount, l.SpareCount, l.CountNodes()) > maxNodesPerMachine:
		return nil, fmt.Errorf("%d shards and %d spares exceed the limit of %d nodes per machine",
			l.ShardCount, l.SpareCount, maxNodesPerMachine)
	}
	if err := validateBasePort(l.BasePort); err != nil {
		return nil, err
	}
	host := machinePorts{host: loopbackHost, peerHost: loopbackHost, listenHost: loopbackHost, basePort: l.BasePort}
	if l.UsesProxies {
		host.peerHost = proxyHost
	}
	manifest := &Manifest{
		Version: manifestVersion, ClusterName: "local-" + strings.ToLower(rand.Text()[:10]), ShardCount: l.ShardCount,
		BasePort: l.BasePort,
	}
	for index := range localControllerCount {
		controller := host.describeController(index)
		manifest.Processes = append(manifest.Processes, controller)
		manifest.ControllerAddresses = append(manifest.ControllerAddresses, controller.PeerAddress)
	}
	for index := range l.CountNodes() {
		shard := index / ReplicasPerShard
		if shard >= l.ShardCount {
			shard = NoShard
		}
		manifest.Processes = append(manifest.Processes, host.describeNode(index, shard))
	}
	return manifest, manifest.SetLoopbackRouters(l.RouterCount)
}

func validateBasePort(basePort int) error {
	if basePort < 1 || basePort > maxPort+1-portSpan {
		return fmt.Errorf("base port is %d, expected 1 to %d", basePort, maxPort+1-portSpan)
	}
	return nil
}

// machinePorts assigns the addresses of one machine.
type machinePorts struct {
	host, peerHost, listenHost string
	basePort                   int
}

func (m machinePorts) describeNode(index, shard int) *Process {
	port := m.basePort + index
	return &Process{
		Name: nameProcess(KindNode, port), Kind: KindNode, Shard: shard, ListenHost: m.listenHost,
		ClientAddress: joinHostPort(m.host, port),
		PeerAddress:   joinHostPort(m.peerHost, port+peerPortOffset),
		HTTPAddress:   joinHostPort(m.host, port+httpPortOffset),
	}
}

func (m machinePorts) describeController(index int) *Process {
	port := m.basePort + controllerPortOffset + index
	return &Process{
		Name: nameProcess(KindController, port), Kind: KindController, Shard: NoShard, ListenHost: m.listenHost,
		PeerAddress: joinHostPort(m.peerHost, port),
		HTTPAddress: joinHostPort(m.host, m.basePort+controllerHTTPPortOffset+index),
	}
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// checkPortsAreFree binds and releases every port of processes.
func checkPortsAreFree(processes []*Process) error {
	// A child that is forked meanwhile would hold a port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, process := range processes {
		for _, address := range process.listListenAddresses() {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%s needs port %s: %w", process.Name, address, err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

// PortBlockSize is the unit in which ReserveBasePort divides a span. It divides every reserved base port.
const PortBlockSize = 50

// reservableSpans lie below Linux's ephemeral range, so that no outgoing
// connection takes the port of a process while that process is down.
var reservableSpans = []int{4000, 16000, 24000, 28000}

// PortReservation keeps other callers of ReserveBasePort, in any process, off a range of ports.
type PortReservation struct {
	BasePort int
	// guards listen on the last controller port of each block, which no layout uses.
	guards []net.Listener
}

// ReserveBasePort finds a base port at which a layout with nodeCount nodes is free.
func ReserveBasePort(nodeCount int) (*PortReservation, error) {
	blockCount := (nodeCount + PortBlockSize - 1) / PortBlockSize
	var candidates []int
	for _, span := range reservableSpans {
		for offset := 0; offset+blockCount*PortBlockSize <= maxNodesPerMachine; offset += PortBlockSize {
			candidates = append(candidates, span+offset)
		}
	}
	err := errors.New("too many nodes")
	for _, index := range mathrand.Perm(len(candidates)) {
		reservation := &PortReservation{BasePort: candidates[index]}
		if err = reservation.acquire(nodeCount, blockCount); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("find free ports for %d nodes: %w", nodeCount, err)
}

// ReserveFixedBasePort reserves one block of ports at basePort, for a cluster whose data records its
// addresses. basePort is one that ReserveBasePort can choose.
func ReserveFixedBasePort(basePort, nodeCount int) (*PortReservation, error) {
	reservation := &PortReservation{BasePort: basePort}
	if err := reservation.acquire(nodeCount, 1); err != nil {
		reservation.Release()
		return nil, err
	}
	return reservation, nil
}

func (r *PortReservation) acquire(nodeCount, blockCount int) error {
	for block := 1; block <= blockCount; block++ {
		guard, err := net.Listen("tcp", joinHostPort(loopbackHost, r.BasePort+controllerPortOffset+block*PortBlockSize-1))
		if err != nil {
			return err
		}
		r.guards = append(r.guards, guard)
	}
	layout := Layout{ShardCount: 1, SpareCount: max(0, nodeCount-ReplicasPerShard), RouterCount: maxRoutersPerMachine, BasePort: r.BasePort}
	manifest, err := layout.BuildManifest()
	if err != nil {
		return err
	}
	return checkPortsAreFree(manifest.Processes)
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, guard := range r.guards {
		_ = guard.Close()
	}
}
