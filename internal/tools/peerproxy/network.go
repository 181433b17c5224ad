// Package peerproxy forwards peer traffic on loopback, so that tests can partition it.
//
// A blocked direction behaves like TCP under packet loss: its bytes, and its
// FIN or RST, arrive only after the partition. The other direction keeps flowing.
package peerproxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const copyBufferBytes = 64 << 10

type direction struct{ from, to string }

// block is in force until its context ends.
type block struct {
	senders, receivers []string
	ctx                context.Context
	unblock            func()
}

// Network is the set of proxies of one cluster. Its methods take advertised peer addresses.
type Network struct {
	dialCounts sync.Map // direction to *atomic.Int64

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// delays maps a direction to its time.Duration.
	delays sync.Map
	// packetLimits maps a direction to its limit in bytes.
	packetLimits sync.Map

	mutex  sync.Mutex
	blocks []block
	// connections maps the sockets of each open connection to its two ends.
	connections map[net.Conn]direction
}

// New returns a network without proxies.
func New() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, connections: map[net.Conn]direction{}}
}

// Listen binds each key of targets and forwards its connections to the value.
func Listen(targets map[string]string) (*Network, error) {
	n := New()
	for advertised, target := range targets {
		listener, err := net.Listen("tcp", advertised)
		if err != nil {
			n.Close()
			return nil, err
		}
		n.serveAddress(listener, advertised, target)
	}
	return n, nil
}

// Serve forwards the connections of listener, whose address is the advertised one, to target.
func (n *Network) Serve(listener net.Listener, target string) {
	n.serveAddress(listener, listener.Addr().String(), target)
}

func (n *Network) serveAddress(listener net.Listener, advertised, target string) {
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.forwardConnection(connection, advertised, target) })
		}
	})
}

// Close closes every listener and connection.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// Block stops what any of senders sends to any of receivers: a one-way partition.
// It lasts until unblock or Heal is called.
func (n *Network) Block(senders, receivers []string) (unblock func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	ctx, unblock := context.WithCancel(n.ctx)
	n.blocks = append(slices.DeleteFunc(n.blocks, func(b block) bool { return b.ctx.Err() != nil }), block{senders, receivers, ctx, unblock})
	return unblock
}

// Partition stops all traffic between two sides, until unblock or Heal is called.
func (n *Network) Partition(side, otherSide []string) (unblock func()) {
	unblockOutbound, unblockInbound := n.Block(side, otherSide), n.Block(otherSide, side)
	return func() {
		unblockOutbound()
		unblockInbound()
	}
}

// SetDelay delays each read of what addresses send to each other, which also limits the throughput.
func (n *Network) SetDelay(addresses []string, delay time.Duration) {
	for _, from := range addresses {
		for _, to := range addresses {
			n.delays.Store(direction{from, to}, delay)
		}
	}
}

// LimitPackets stalls each connection from sender to receiver at its first read above maxBytes, like a wrong MTU.
func (n *Network) LimitPackets(sender, receiver string, maxBytes int) {
	n.packetLimits.Store(direction{sender, receiver}, maxBytes)
}

// Heal ends all partitions and delivers the delayed bytes.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, b := range n.blocks {
		b.unblock()
	}
}

// Disconnect resets the open connections of address, which discards the bytes that a partition has delayed.
func (n *Network) Disconnect(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection, ends := range n.connections {
		if ends.from == address || ends.to == address {
			_ = connection.Close()
		}
	}
}

// CountDials returns the number of connections on which sender has sent a request to receiver.
func (n *Network) CountDials(sender, receiver string) int {
	return int(n.getDialCounter(direction{sender, receiver}).Load())
}

func (n *Network) getDialCounter(key direction) *atomic.Int64 {
	counter, _ := n.dialCounts.LoadOrStore(key, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

func (n *Network) trackConnection(connection net.Conn, ends direction) (untrack func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[connection] = ends
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, connection)
	}
}

func (n *Network) waitUntilOpen(key direction) {
	for ctx := n.findBlock(key); ctx != nil; ctx = n.findBlock(key) {
		<-ctx.Done()
	}
}

func (n *Network) findBlock(key direction) context.Context {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, b := range n.blocks {
		if slices.Contains(b.senders, key.from) && slices.Contains(b.receivers, key.to) && b.ctx.Err() == nil {
			return b.ctx
		}
	}
	return nil
}

func (n *Network) forwardConnection(inbound net.Conn, receiver, target string) {
	defer inbound.Close()
	defer context.AfterFunc(n.ctx, func() { _ = inbound.Close() })()
	// The first request names the process that dialed.
	var prefix bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(inbound, &prefix)))
	if err != nil {
		return
	}
	sender := request.Header.Get(transport.SenderHeader)
	n.getDialCounter(direction{sender, receiver}).Add(1)
	n.waitUntilOpen(direction{sender, receiver})
	outbound, err := new(net.Dialer).DialContext(n.ctx, "tcp", target)
	if err != nil {
		n.waitUntilOpen(direction{receiver, sender})
		return
	}
	defer outbound.Close()
	defer context.AfterFunc(n.ctx, func() { _ = outbound.Close() })()
	defer n.trackConnection(inbound, direction{sender, receiver})()
	defer n.trackConnection(outbound, direction{sender, receiver})()
	var copies sync.WaitGroup
	copies.Go(func() { n.copyStream(outbound, io.MultiReader(&prefix, inbound), direction{sender, receiver}) })
	n.copyStream(inbound, outbound, direction{receiver, sender})
	copies.Wait()
}

// copyStream closes destination when source ends, which also ends the opposite copy.
func (n *Network) copyStream(destination net.Conn, source io.Reader, key direction) {
	defer destination.Close()
	buffer := make([]byte, copyBufferBytes)
	for {
		byteCount, readErr := source.Read(buffer)
		if maxBytes, hasLimit := n.packetLimits.Load(key); hasLimit && byteCount > maxBytes.(int) {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if delay, hasDelay := n.delays.Load(key); hasDelay {
			time.Sleep(delay.(time.Duration))
		}
		n.waitUntilOpen(key)
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			// Leave the connection to the opposite copy, so that a blocked direction also delays this reset.
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if readErr != nil {
			return
		}
	}
}
