package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// forwardProbeInterval separates the checks whether the shard of the channels has been upgraded.
const forwardProbeInterval = time.Second

// publicationForwarder publishes the cluster-wide messages that scripts and transactions have committed on other slots, in their order.
// It replaces the outboxes during an upgrade, while their shard or that of the channels lacks clusterversion.MessageLogs.
type publicationForwarder struct {
	// replacesOutboxes is set while the shard of the channels is known to lack that feature.
	replacesOutboxes atomic.Bool

	mutex     sync.Mutex
	requests  []shardclient.Request
	byteCount int
	// idle is nil unless a goroutine sends the requests, which closes it at its end.
	idle chan struct{}
}

// suspendOutboxes follows an unsupported wire.ModeForward. It moves the messages up to positions to the publicationForwarder,
// and has the nodes send later ones there.
func (r *Router) suspendOutboxes(ctx context.Context, principal *shardclient.Principal, positions []outboxPosition) error {
	if !r.forwarder.replacesOutboxes.Swap(true) {
		go r.resumeOutboxes(principal)
	}
	if err := r.backlogForwarding.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.backlogForwarding.Release(1)
	for _, p := range positions {
		for isClaimed := false; !isClaimed; {
			batch, _, err := r.exchangeMessages(ctx, shardclient.Request{Mode: wire.ModeClaimOutbox, Slot: p.slot, Principal: principal})
			if err != nil {
				return err
			} else if batch == nil {
				return errUnexpectedReply
			}
			for _, message := range batch.Messages {
				r.queuePublication(principal, message.Channel, message.Payload)
			}
			isClaimed = batch.Cursor >= min(p.position, batch.LogEnd)
		}
	}
	return nil
}

// resumeOutboxes waits for the upgrade. A denial ends the wait too, and the next outbox then starts one with its own principal.
func (r *Router) resumeOutboxes(principal *shardclient.Principal) {
	defer r.forwarder.replacesOutboxes.Store(false)
	for clock.Sleep(r.callLifetime, forwardProbeInterval) == nil {
		if _, err := r.sendForward(r.callLifetime, principal, nil); !wire.ModeForward.IsUnsupportedError(err) && !outcome.IsNotExecuted(err) {
			return
		}
	}
}

// queuePublication drops a message beyond maxQueuedMessageBytes.
func (r *Router) queuePublication(principal *shardclient.Principal, channel, payload []byte) {
	f := &r.forwarder
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byteCount > maxQueuedMessageBytes {
		return
	}
	if last := len(f.requests) - 1; last < 0 || f.requests[last].Principal != principal ||
		f.requests[last].CommandCount == maxBatchCommandCount || len(f.requests[last].Payload)+len(payload) > maxBatchBytes {
		f.requests = append(f.requests, shardclient.Request{Slot: wire.ClusterChannelSlot, IsWrite: true, Principal: principal})
	}
	request, encoded := &f.requests[len(f.requests)-1], wire.AppendCommand(nil, []byte("PUBLISH"), channel, payload)
	request.Payload = append(request.Payload, encoded...)
	request.CommandCount++
	f.byteCount += len(encoded)
	if f.idle == nil {
		f.idle = make(chan struct{})
		go r.forwardPublications()
	}
}

func (r *Router) forwardPublications() {
	for request, exists := r.forwarder.takeRequest(); exists; request, exists = r.forwarder.takeRequest() {
		result, err := r.shards.Execute(context.Background(), request)
		if err != nil {
			r.config.Logger.Warn("messages of scripts or transactions may be lost", "count", request.CommandCount-result.Count, "error", err)
		}
	}
}

func (f *publicationForwarder) takeRequest() (request shardclient.Request, exists bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.requests) == 0 {
		close(f.idle)
		f.idle = nil
		return request, false
	}
	request, f.requests[0], f.requests = f.requests[0], shardclient.Request{}, f.requests[1:]
	f.byteCount -= len(request.Payload)
	return request, true
}

func (f *publicationForwarder) waitUntilIdle(timeout time.Duration) {
	f.mutex.Lock()
	idle := f.idle
	f.mutex.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(timeout):
		}
	}
}
