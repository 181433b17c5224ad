package router

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// publicationForwarder publishes the cluster-wide messages that scripts and transactions have committed on other slots, in their order.
type publicationForwarder struct {
	mutex     sync.Mutex
	requests  []shardclient.Request
	byteCount int
	// idle is nil unless a goroutine sends the requests, which closes it at its end.
	idle chan struct{}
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
