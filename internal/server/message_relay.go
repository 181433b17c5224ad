package server

import (
	"bufio"
	"context"
	"encoding/gob"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// A node that has subscribers of a shard that it does not lead receives all its messages through one stream from its leader.
const (
	messageRelayStream     = "server.relay_messages"
	relayHeartbeatInterval = 250 * time.Millisecond
	relayTimeout           = 3 * time.Second
	// maxFeedCount streams make a leader refuse the nodes of other shards.
	maxFeedCount = 16
)

// relayFrame is a message or a heartbeat. The first frame is a heartbeat.
type relayFrame struct {
	IsMessage bool
	Channel   string
	Payload   []byte
	// Ownership lists the shard's slots in a heartbeat.
	Ownership []api.Ownership
}

// relayFeed holds the messages that a leader has not yet sent to one node.
type relayFeed struct {
	conn    net.Conn
	mailbox mailbox
	wakeups chan struct{}
}

// enqueueMessage does not block.
func (f *relayFeed) enqueueMessage(message *channelMessage) {
	if isOverflowing := f.mailbox.push(mail{message: message}); isOverflowing {
		f.mailbox.close()
		go f.conn.Close() // It may wait for a TLS alert.
	}
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

// serveMessageRelay runs until the leader term ends.
func (s *Server) serveMessageRelay(conn net.Conn, sender string) {
	local, leader := s.config.Shard(), s.getLeader()
	if local == nil || leader == nil {
		return
	}
	own, _ := s.config.View.GetShard(local.ID())
	if s.channels.countFeeds() >= maxFeedCount && !slices.Contains(own.Replicas, sender) || !s.admitPeerRequest() {
		return
	}
	defer s.running.Done()
	defer context.AfterFunc(s.lifetime, func() { _ = conn.Close() })()
	feed := &relayFeed{conn: conn, wakeups: make(chan struct{}, 1)}
	defer feed.mailbox.close()
	defer s.channels.addFeed(feed)()

	output, heartbeats := bufio.NewWriter(conn), time.Tick(relayHeartbeatInterval)
	encoder := gob.NewEncoder(output)
	writeFrame := func(frame relayFrame) bool {
		return conn.SetWriteDeadline(time.Now().Add(relayTimeout)) == nil && encoder.Encode(frame) == nil
	}
	var mapChanged <-chan struct{}
	writeHeartbeat := func() bool {
		mapChanged = s.config.View.GetChangeSignal()
		return writeFrame(relayFrame{Ownership: s.config.View.ListOwnership(local.ID())})
	}
	for isOpen := writeHeartbeat(); isOpen && output.Flush() == nil && s.getLeader() == leader; {
		select {
		case <-heartbeats:
			isOpen = writeHeartbeat()
		case <-mapChanged:
			isOpen = writeHeartbeat()
		case <-feed.wakeups:
			for _, item := range feed.mailbox.takeItems() {
				isOpen = isOpen && writeFrame(relayFrame{IsMessage: true, Channel: item.message.channel, Payload: item.message.payload})
				item.message.release()
			}
		case <-s.lifetime.Done():
			return
		}
	}
}

// messageRelay is the receiving end of the stream. Its subscriptions end whenever they may miss a message.
type messageRelay struct {
	dialing limiter

	mutex     sync.Mutex
	ownership []api.Ownership
	// epochs holds the epoch of each subscription's slot. It is nil without a stream.
	epochs map[*subscription]api.Epoch
}

// findEpoch requires the mutex. It returns 0 for a channel of another shard.
func (r *messageRelay) findEpoch(channel string) api.Epoch {
	id := slot.HashKey([]byte(channel))
	if index := slices.IndexFunc(r.ownership, func(owned api.Ownership) bool { return owned.First <= id && id <= owned.Last }); index >= 0 {
		return r.ownership[index].Epoch
	}
	return 0
}

// addSubscriptions adds all, which share a slot, or none.
func (r *messageRelay) addSubscriptions(added map[string]*subscription) (isAdded, hasStream bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.epochs == nil {
		return false, false
	}
	for _, s := range added {
		epoch := r.findEpoch(s.channel)
		if epoch == 0 {
			return false, true
		}
		r.epochs[s], s.relay = epoch, r
	}
	return true, true
}

func (r *messageRelay) removeSubscription(s *subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.epochs, s)
}

// applyHeartbeat ends the subscriptions whose slot has moved. If none remains, the stream must end.
func (r *messageRelay) applyHeartbeat(ownership []api.Ownership) (hasSubscriptions bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.ownership, ownership) {
		r.ownership = ownership
		for s, epoch := range r.epochs {
			if r.findEpoch(s.channel) != epoch {
				s.Notify(nil)
				delete(r.epochs, s)
			}
		}
	}
	if len(r.epochs) == 0 {
		r.epochs = nil
	}
	return r.epochs != nil
}

// subscribeThroughLeader reports whether added will receive every message that is published from now on.
func (s *Server) subscribeThroughLeader(id slot.ID, added map[string]*subscription) bool {
	ctx, cancel := context.WithTimeout(s.lifetime, s.config.ForwardingTimeout)
	defer cancel()
	owner, _ := s.config.View.GetOwner(id)
	stored, _ := s.messageRelays.LoadOrStore(owner.Shard, &messageRelay{dialing: make(limiter, 1)})
	r := stored.(*messageRelay)
	if !r.dialing.acquire(ctx) {
		return false
	}
	defer r.dialing.release()
	if isAdded, hasStream := r.addSubscriptions(added); hasStream {
		return isAdded
	}
	source, _ := s.config.View.GetShard(owner.Shard)
	// This node may have been elected meanwhile. A stream to itself would deliver each message twice.
	if source.Primary.PeerAddress == s.config.View.GetSelf().PeerAddress {
		return false
	}
	conn, err := s.config.Endpoint.DialStream(ctx, source.Primary.PeerAddress, messageRelayStream)
	if err != nil {
		return false
	}
	decoder := gob.NewDecoder(conn)
	readFrame := func() (frame relayFrame, isValid bool) {
		isValid = conn.SetReadDeadline(time.Now().Add(max(relayTimeout, s.config.ForwardingTimeout))) == nil && decoder.Decode(&frame) == nil
		current, _ := s.config.View.GetShard(owner.Shard)
		return frame, isValid && current.Term == source.Term && s.lifetime.Err() == nil
	}
	first, isValid := readFrame()
	if !isValid {
		_ = conn.Close()
		return false
	}
	r.mutex.Lock()
	r.ownership, r.epochs = first.Ownership, map[*subscription]api.Epoch{}
	r.mutex.Unlock()
	isAdded, _ := r.addSubscriptions(added)
	go func() {
		defer conn.Close()
		s.broadcastRelayedMessages(r, readFrame)
	}()
	return isAdded
}

func (s *Server) broadcastRelayedMessages(r *messageRelay, readFrame func() (relayFrame, bool)) {
	for frame, isValid := readFrame(); isValid; frame, isValid = readFrame() {
		if !frame.IsMessage {
			if !r.applyHeartbeat(frame.Ownership) {
				return
			}
			continue
		}
		message, err := s.newChannelMessage([]byte(frame.Channel), frame.Payload)
		if err != nil {
			break
		}
		message.relay = r
		s.channels.broadcast(message)
		message.release()
	}
	r.applyHeartbeat(nil)
}
