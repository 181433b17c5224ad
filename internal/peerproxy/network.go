// Package peerproxy forwards peer traffic on loopback, so that tests can partition it.
//
// A blocked direction behaves like TCP under packet loss: its bytes, and its
// FIN or RST, arrive only after Heal. The other direction keeps flowing.
package peerproxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/slotkv/slotkv/internal/transport"
)

const copyBufferBytes = 64 << 10

type direction struct{ from, to string }

// Network is the set of proxies of one cluster. Its methods take advertised peer addresses.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// blocked maps a direction to a channel that Heal closes.
	blocked map[direction]chan struct{}
}

// Listen binds each key of targets and forwards its connections to the value.
func Listen(targets map[string]string) (*Network, error) {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{ctx: ctx, cancel: cancel, blocked: map[direction]chan struct{}{}}
	for advertised, target := range targets {
		listener, err := net.Listen("tcp", advertised)
		if err != nil {
			n.Close()
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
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
	return n, nil
}

// Close closes every listener and connection.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// Block stops what any of senders sends to any of receivers: a one-way partition.
func (n *Network) Block(senders, receivers []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			if key := (direction{from, to}); n.blocked[key] == nil {
				n.blocked[key] = make(chan struct{})
			}
		}
	}
}

// Partition stops all traffic between two sides.
func (n *Network) Partition(side, otherSide []string) {
	n.Block(side, otherSide)
	n.Block(otherSide, side)
}

// Heal ends all partitions and delivers the delayed bytes.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, healed := range n.blocked {
		close(healed)
	}
	clear(n.blocked)
}

func (n *Network) waitUntilOpen(key direction) {
	n.mutex.Lock()
	healed := n.blocked[key]
	n.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-n.ctx.Done():
		}
	}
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
	n.waitUntilOpen(direction{sender, receiver})
	outbound, err := new(net.Dialer).DialContext(n.ctx, "tcp", target)
	if err != nil {
		n.waitUntilOpen(direction{receiver, sender})
		return
	}
	defer outbound.Close()
	defer context.AfterFunc(n.ctx, func() { _ = outbound.Close() })()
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
