package pubsub

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Subscription is one subscriber's use of one channel.
type Subscription struct {
	Channel string
	// Relay is set if another node leads the slot. A subscriber must drop the messages whose Relay differs, because
	// they could pass those of the subscription's own source, or hide their loss.
	Relay *Relay
	// OnEnd is called once a relayed subscription may miss a message. It must not block.
	OnEnd func()
}

// Relay is the receiving end of the stream. Its subscriptions end whenever they may miss a message.
type Relay struct {
	dialing *semaphore.Weighted

	mutex     sync.Mutex
	ownership []api.Ownership
	// epochs holds the epoch of each subscription's slot. It is nil without a stream.
	epochs map[*Subscription]api.Epoch
}

// findEpoch requires the mutex.
func (r *Relay) findEpoch(channel string) api.Epoch { return findChannelEpoch(r.ownership, channel) }

// findChannelEpoch returns 0 for a channel of another shard.
func findChannelEpoch(ownership []api.Ownership, channel string) api.Epoch {
	id := slot.HashKey([]byte(channel))
	index := slices.IndexFunc(ownership, func(owned api.Ownership) bool { return owned.First <= id && id <= owned.Last })
	if index >= 0 {
		return ownership[index].Epoch
	}
	return 0
}

// addSubscriptions adds all, which share a slot, or none.
func (r *Relay) addSubscriptions(added []*Subscription) (isAdded, hasStream bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.epochs == nil {
		return false, false
	}
	for _, s := range added {
		epoch := r.findEpoch(s.Channel)
		if epoch == 0 {
			return false, true
		}
		r.epochs[s], s.Relay = epoch, r
	}
	return true, true
}

// RemoveSubscription undoes SubscribeThroughLeader for s.
func (r *Relay) RemoveSubscription(s *Subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.epochs, s)
}

// applyHeartbeat ends the subscriptions whose slot has moved. If none remains, the stream must end.
func (r *Relay) applyHeartbeat(ownership []api.Ownership) (hasSubscriptions bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.ownership, ownership) {
		r.ownership = ownership
		for s, epoch := range r.epochs {
			if r.findEpoch(s.Channel) != epoch {
				s.OnEnd()
				delete(r.epochs, s)
			}
		}
	}
	if len(r.epochs) == 0 {
		r.epochs = nil
	}
	return r.epochs != nil
}

// SubscribeThroughLeader reports whether added will receive every message that is published from now on.
func (b *Broker) SubscribeThroughLeader(id slot.ID, added []*Subscription) bool {
	ctx, cancel := context.WithTimeout(b.lifetime, b.config.DialTimeout)
	defer cancel()
	owner, _ := b.config.View.GetOwner(id)
	stored, _ := b.relays.LoadOrStore(owner.Shard, &Relay{dialing: semaphore.NewWeighted(1)})
	r := stored.(*Relay)
	if r.dialing.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.dialing.Release(1)
	if isAdded, hasStream := r.addSubscriptions(added); hasStream {
		return isAdded
	}
	source, _ := b.config.View.GetShard(owner.Shard)
	// This node may have been elected meanwhile. A stream to itself would deliver each message twice.
	if source.Primary.PeerAddress == b.config.View.GetSelf().PeerAddress {
		return false
	}
	conn, err := b.config.Endpoint.DialStream(ctx, source.Primary.PeerAddress, relayStreamName)
	if err != nil {
		return false
	}
	decode := newFrameDecoder(conn)
	readFrame := func() (next frame, isValid bool) {
		err := conn.SetReadDeadline(time.Now().Add(max(streamTimeout, b.config.DialTimeout)))
		if err == nil {
			next, err = decode()
		}
		current, _ := b.config.View.GetShard(owner.Shard)
		return next, err == nil && current.Term == source.Term && b.lifetime.Err() == nil
	}
	first, isValid := readFrame()
	if !isValid {
		_ = conn.Close()
		return false
	}
	r.mutex.Lock()
	r.ownership, r.epochs = first.Ownership, map[*Subscription]api.Epoch{}
	r.mutex.Unlock()
	isAdded, _ := r.addSubscriptions(added)
	go func() {
		defer conn.Close()
		b.broadcastRelayedMessages(r, readFrame)
	}()
	return isAdded
}

func (b *Broker) broadcastRelayedMessages(r *Relay, readFrame func() (frame, bool)) {
	for next, isValid := readFrame(); isValid; next, isValid = readFrame() {
		if !next.IsMessage {
			if !r.applyHeartbeat(next.Ownership) {
				return
			}
			continue
		}
		message, err := b.NewMessage([]byte(next.Channel), next.Payload)
		if err != nil {
			break
		}
		message.Relay = r
		b.BroadcastMessage(message)
		message.Release()
	}
	r.applyHeartbeat(nil)
}
