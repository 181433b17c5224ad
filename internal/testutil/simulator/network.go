package simulator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	retransmissionInterval = 20 * time.Millisecond
	firstEphemeralPort     = 32768
)

// Network carries all connections. Each is two socket pairs with a relay between them, so its ends are
// real descriptors, and no address reaches the operating system.
type Network struct {
	// Latency is the mean one-way delay.
	Latency time.Duration

	world       *World
	listeners   map[string]*listener
	connections []*connection
	// cutCounts counts the faults that block the traffic from the first machine to the second.
	cutCounts    map[[2]*Machine]int
	blockedTexts map[*Machine][]string
	relayBuffer  [64 << 10]byte

	ephemeralPortCount uint16
}

type listener struct {
	process  *Process
	address  *net.TCPAddr
	accepted chan net.Conn
	closed   chan struct{}
	isClosed bool
}

// connection holds the relay's sockets toward the dialing and the accepting process.
type connection struct {
	processes [2]*Process
	sockets   [2]*net.TCPConn
	// processSockets are the other ends of sockets.
	processSockets [2]*net.TCPConn
	// openCount counts the directions that have not reached their end.
	openCount int
}

// Cut delays all traffic from one machine to another until heal is called.
func (n *Network) Cut(from, to *Machine) (heal func()) {
	n.cutCounts[[2]*Machine{from, to}]++
	return func() { n.cutCounts[[2]*Machine{from, to}]-- }
}

// BlockRequests resets each connection on which text is sent to a machine, until heal is called.
func (n *Network) BlockRequests(to *Machine, text string) (heal func()) {
	n.blockedTexts[to] = append(n.blockedTexts[to], text)
	return func() {
		n.blockedTexts[to] = slices.DeleteFunc(n.blockedTexts[to], func(other string) bool { return other == text })
	}
}

// ResetAllConnections breaks the connections that simulated processes have opened to m.
func (n *Network) ResetAllConnections(m *Machine) {
	n.resetMatching(func(c *connection) bool {
		return c.processes[1].Machine == m && c.processes[0].Machine != n.world.External
	})
}

// ResetConnections breaks the connections between two machines. Data in transit is lost.
func (n *Network) ResetConnections(first, second *Machine) {
	n.resetMatching(func(c *connection) bool {
		ends := [2]*Machine{c.processes[0].Machine, c.processes[1].Machine}
		return ends == [2]*Machine{first, second} || ends == [2]*Machine{second, first}
	})
}

func (n *Network) resetEndedConnections(m *Machine) {
	n.resetMatching(func(c *connection) bool {
		return slices.ContainsFunc(c.processes[:], func(p *Process) bool { return p.Machine == m && p.HasEnded() })
	})
}

func (n *Network) resetMatching(isMatch func(*connection) bool) {
	// Close blocks, and the list may change meanwhile.
	for _, c := range slices.Clone(n.connections) {
		if isMatch(c) {
			n.closeConnection(c)
		}
	}
}

func (n *Network) closeConnection(c *connection) {
	n.connections = slices.DeleteFunc(n.connections, func(other *connection) bool { return other == c })
	c.sockets[0].Close()
	c.sockets[1].Close()
}

func (n *Network) listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(resolveAddress(address))
	if err != nil {
		return nil, err
	}
	if parsed.Port() == 0 {
		n.ephemeralPortCount++
		parsed = netip.AddrPortFrom(parsed.Addr(), firstEphemeralPort+n.ephemeralPortCount)
	}
	if n.listeners[parsed.String()].isOpen() {
		err = os.NewSyscallError("bind", syscall.EADDRINUSE)
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: err}
	}
	l := &listener{
		process: n.world.GetProcess(), address: net.TCPAddrFromAddrPort(parsed),
		accepted: make(chan net.Conn, 1024), closed: make(chan struct{}),
	}
	n.listeners[parsed.String()] = l
	return l, nil
}

// resolveAddress replaces a name of the local host, or a wildcard, by its address.
func resolveAddress(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && slices.Contains([]string{"", "0.0.0.0", "localhost"}, host) {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return address
}

func (l *listener) isOpen() bool { return l != nil && !l.isClosed && !l.process.HasEnded() }

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if !l.isClosed {
		l.isClosed = true
		close(l.closed)
	}
	for len(l.accepted) > 0 {
		(<-l.accepted).Close()
	}
	return nil
}

func (n *Network) dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := n.world.GetProcess()
	address = resolveAddress(address)
	target, _ := netip.ParseAddrPort(address) // No listener has a malformed address.
	wrapError := func(err error) error {
		return &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(target), Err: err}
	}
	if time.Sleep(n.chooseLatency()); ctx.Err() != nil {
		return nil, wrapError(ctx.Err())
	}
	l := n.listeners[address]
	for ; l != nil && (n.isCut(dialer.Machine, l.process.Machine) || n.isCut(l.process.Machine, dialer.Machine)); l = n.listeners[address] {
		if time.Sleep(retransmissionInterval); ctx.Err() != nil {
			return nil, wrapError(ctx.Err())
		}
	}
	if l.isOpen() && dialer.Machine.host != l.process.Machine.host {
		// The two packets of the handshake wait in the queues of the links.
		for _, hosts := range [][2]*Host{{dialer.Machine.host, l.process.Machine.host}, {l.process.Machine.host, dialer.Machine.host}} {
			arrivesAt, _ := n.transmit(hosts[0], hosts[1], 0)
			if err := clock.Sleep(ctx, time.Until(arrivesAt)); err != nil {
				return nil, wrapError(err)
			}
		}
	}
	if !l.isOpen() || len(l.accepted) == cap(l.accepted) {
		return nil, wrapError(os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	source := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstEphemeralPort + rand.IntN(32768)}
	dialed, dialedDescriptors, dialedErr := hooks.newPair(source, l.address)
	accepted, acceptedDescriptors, acceptedErr := hooks.newPair(l.address, source)
	if err := errors.Join(dialedErr, acceptedErr); err != nil {
		panic(err)
	}
	n.world.descriptorOwners[dialedDescriptors[0]], n.world.descriptorOwners[acceptedDescriptors[0]] = dialer, l.process
	c := &connection{processes: [2]*Process{dialer, l.process}, sockets: [2]*net.TCPConn{dialed[1], accepted[1]}, openCount: 2}
	c.processSockets = [2]*net.TCPConn{dialed[0], accepted[0]}
	n.connections = append(n.connections, c)
	n.world.RunExternally(func() { n.relay(c, 0, 1) })
	n.world.RunExternally(func() { n.relay(c, 1, 0) })
	l.accepted <- accepted[0]
	return dialed[0], nil
}

func (n *Network) isCut(from, to *Machine) bool {
	return from.isPoweredOff() || to.isPoweredOff() || n.cutCounts[[2]*Machine{from, to}] > 0 ||
		from.host != to.host && (from.host.isDisconnected() || to.host.isDisconnected())
}

func (n *Network) chooseLatency() time.Duration { return n.Latency/2 + rand.N(n.Latency+1) }

// relay forwards one direction of c. What the sender has written in one call arrives in one piece.
func (n *Network) relay(c *connection, from, to int) {
	for {
		data, err := n.readAvailable(c.sockets[from])
		if c.hasHost() {
			n.relayThroughLinks(c, from, to, data, err)
			return
		}
		if time.Sleep(n.chooseLatency()); !n.deliver(c, from, to, data, err) {
			return
		}
	}
}

// deliver passes the result of a read to the recipient, once no fault cuts it off.
func (n *Network) deliver(c *connection, from, to int, data []byte, err error) (isOpen bool) {
	for n.isCut(c.processes[from].Machine, c.processes[to].Machine) && slices.Contains(n.connections, c) {
		time.Sleep(retransmissionInterval)
	}
	if slices.ContainsFunc(n.blockedTexts[c.processes[to].Machine], func(text string) bool { return bytes.Contains(data, []byte(text)) }) {
		err = syscall.ECONNRESET
	}
	if err == nil {
		c.processes[to].chargeForMessage(len(data))
		_, err = c.sockets[to].Write(data)
	}
	if errors.Is(err, syscall.ECONNRESET) {
		c.prepareReset(to)
	}
	if err != nil {
		if c.openCount--; !errors.Is(err, io.EOF) || c.openCount == 0 || c.sockets[to].CloseWrite() != nil {
			n.closeConnection(c)
		}
	}
	return err == nil
}

// prepareReset leaves an unread byte in the relay's socket, whose close the process then sees as ECONNRESET.
func (c *connection) prepareReset(index int) {
	raw, err := c.processSockets[index].SyscallConn()
	if err == nil && !c.processes[index].HasEnded() {
		// A closed or full socket needs no byte.
		_ = raw.Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), []byte{0}) })
	}
}

// readAvailable shares one buffer among all relays, because no goroutine runs between a read and its copy.
func (n *Network) readAvailable(socket *net.TCPConn) ([]byte, error) {
	count, err := socket.Read(n.relayBuffer[:])
	return slices.Clone(n.relayBuffer[:count]), err
}
