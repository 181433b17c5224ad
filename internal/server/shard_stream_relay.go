package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// relayedStreamName carries a wire.RouterID, and then the frames of a router that cannot reach the leader's client port.
	relayedStreamName = "shard.relayed-stream"
	relayBufferBytes  = 32 << 10
)

// relayShardStream copies a router's frames to the leader and back, until either connection ends. The leader checks the user of each request.
func (c *connection) relayShardStream(input []byte) error {
	s, local := c.server, c.server.config.Shard()
	if local == nil || s.config.Endpoint == nil {
		return errors.New("the node has no replica")
	}
	leaderAddress, _ := local.GetReplica().GetLeader()
	leader, err := s.config.Endpoint.DialStream(s.lifetime, leaderAddress, relayedStreamName)
	if err != nil {
		return err
	}
	requests, replies := make(chan []byte), make(chan []byte)
	go func() {
		defer close(replies)
		_, _ = io.Copy(channelWriter(replies), leader) // Any end of the stream makes the router fence its writes.
	}()
	go func() {
		for chunk := range requests {
			_, _ = leader.Write(chunk) // The reader meets the error too.
		}
	}()
	defer func() {
		close(requests)
		leader.Close()
		for range replies {
			continue
		}
	}()
	c.socket.SetAcknowledgementTimeout(wire.AcknowledgementTimeout)
	return exchangeChunks(&c.socket, append(c.client.routerID[:], input...), requests, replies)
}

type channelWriter chan<- []byte

func (w channelWriter) Write(chunk []byte) (int, error) {
	w <- bytes.Clone(chunk)
	return len(chunk), nil
}

// exchangeChunks sends pending and then the input of conn to requests, and writes replies to conn.
func exchangeChunks(conn *clientconn.Conn, pending []byte, requests chan<- []byte, replies <-chan []byte) error {
	for buffer := make([]byte, relayBufferBytes); !conn.IsKilled(); {
		conn.CollectReadiness()
		for len(pending) == 0 && conn.Stream.HasUnreadInput() {
			count, err := conn.Stream.Read(buffer)
			if count == 0 && !errors.Is(err, clientconn.ErrWouldBlock) {
				return err
			}
			pending = bytes.Clone(buffer[:count])
		}
		destination := requests
		if len(pending) == 0 {
			destination = nil
		}
		select {
		case destination <- pending:
			pending = nil
		case <-conn.GetSignal():
		case chunk, isOpen := <-replies:
			_, err := conn.Stream.Write(chunk)
			if err != nil || !isOpen {
				return err
			}
		}
	}
	return nil
}

// serveRelayedStream passes a follower's stream through a socket pair, so that it is served like a router's own.
func (s *Server) serveRelayedStream(follower net.Conn, _ string) {
	var id wire.RouterID
	_, err := io.ReadFull(follower, id[:])
	if err != nil || !s.admitPeerRequest() {
		return
	}
	defer s.running.Done()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	conn, outer := &clientconn.Conn{}, os.NewFile(uintptr(ends[1]), relayedStreamName)
	defer outer.Close()
	conn.OpenDescriptor(ends[0], follower.LocalAddr(), follower.RemoteAddr(), &s.bufferBudget)
	defer context.AfterFunc(s.lifetime, func() {
		conn.KillAfterReplies()
		_ = follower.SetDeadline(time.Now().Add(s.config.ReplyDrainTimeout)) // It fails only after the end of the stream.
	})()
	go func() {
		_, _ = io.Copy(outer, follower) // Any end of the stream makes the router fence its writes.
		conn.Kill()
	}()
	s.running.Go(func() {
		if s.poller.Add(conn) == nil {
			s.shardService.ServeStream(conn, id, shardservice.Opener{}, nil, s.countStreamBytes)
		}
		conn.CloseAfterLinger(s.poller, 0)
	})
	_, _ = io.Copy(follower, outer) // The handler's return closes the stream in either case.
}
