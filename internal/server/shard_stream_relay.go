package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// relayedStreamName carries a relayOpener, a wire.RouterID, and then the frames of a router that cannot reach the leader's client port.
	relayedStreamName = "shard.relayed-user-stream"
	// maxEvictedRelayCount streams above the limit stand for evicted ones that are closing.
	maxEvictedRelayCount = 4
	relayBufferBytes     = 32 << 10
	// A relayed stream has at most relayDescriptorCount descriptors, and about relayMemoryBytes of buffers, on each of its nodes.
	relayDescriptorCount = 3
	relayMemoryBytes     = 3 * relayBufferBytes
)

// countClientDescriptors returns what Config.MaxClients limits. It requires the mutex.
func (s *Server) countClientDescriptors() int {
	return len(s.connections) + s.relayCount*relayDescriptorCount
}

// relayOpener holds the credentials with which a router has opened its stream to the follower.
type relayOpener struct {
	// User is padded with zeros.
	User         [auth.MaxUserNameBytes]byte
	PasswordHash auth.PasswordHash
}

// relay is an admitted stream. stop ends it soon, and must not block.
type relay struct{ stop func() }

// admitRelay limits the relayed streams to half of the descriptors of clients, and to the size of a quarter of client memory.
// At that limit it evicts one of a user who has more than its share. It returns nil if it refuses the stream.
func (s *Server) admitRelay(user string, stop func()) *relay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxCount := min(s.config.MaxClients/2/relayDescriptorCount, int(s.bufferBudget.LimitBytes/4/relayMemoryBytes))
	if s.relayCount >= maxCount || s.countClientDescriptors()+relayDescriptorCount > s.config.MaxClients {
		evicted, isFair := s.relaysByUser.FindEvictable(user)
		if !isFair || s.relayCount >= maxCount+maxEvictedRelayCount {
			return nil
		}
		s.relaysByUser.Remove(evicted)
		evicted.stop()
	}
	admitted := &relay{stop}
	s.relaysByUser.Add(user, admitted)
	s.relayCount++
	return admitted
}

func (s *Server) releaseRelay(admitted *relay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.relaysByUser.Remove(admitted)
	s.relayCount--
}

// relayShardStream copies a router's frames to the leader and back, until either connection ends. The leader checks the user of each request.
func (c *connection) relayShardStream(input []byte) error {
	s, local := c.server, c.server.config.Shard()
	if local == nil || s.config.Endpoint == nil {
		return errors.New("the node has no replica")
	}
	user := c.client.profile.User.Load()
	admitted := s.admitRelay(user, func() { go c.socket.Kill() })
	if admitted == nil {
		return errors.New("the node has reached its limit of relayed streams")
	}
	defer s.releaseRelay(admitted)
	opener := relayOpener{PasswordHash: c.client.passwordHash}
	copy(opener.User[:], user)
	c.client.endSession() // The leader ends the stream once none of its users is valid.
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
	return exchangeChunks(&c.socket, slices.Concat(opener.User[:], opener.PasswordHash[:], c.client.routerID[:], input), requests, replies)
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

// readRelayOpener checks the credentials of a relayOpener.
func (s *Server) readRelayOpener(follower io.Reader) (user string, opener shardservice.Opener, _ error) {
	var credentials relayOpener
	err := binary.Read(follower, binary.BigEndian, &credentials)
	if user = strings.TrimRight(string(credentials.User[:]), "\x00"); err == nil {
		opener.Role, opener.Session, err = s.openSession(user, credentials.PasswordHash)
	}
	return user, opener, err
}

// serveRelayedStream passes a follower's stream through a socket pair, so that it is served like a router's own.
func (s *Server) serveRelayedStream(follower net.Conn, _ string) {
	user, opener, err := s.readRelayOpener(follower)
	if err != nil {
		return
	}
	// The deadline fails only after the end of the stream.
	admitted := s.admitRelay(user, func() { _ = follower.SetDeadline(time.Now()) })
	if admitted == nil {
		return
	}
	defer s.releaseRelay(admitted)
	// Any user can have a follower open this stream, so it must not exclude peers.
	s.config.Endpoint.ExemptStream(follower)
	var id wire.RouterID
	_, err = io.ReadFull(follower, id[:])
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
			s.shardService.ServeStream(conn, id, opener, nil, s.countStreamBytes)
		}
		conn.CloseAfterLinger(s.poller, 0)
	})
	_, _ = io.Copy(follower, outer) // The handler's return closes the stream in either case.
}
