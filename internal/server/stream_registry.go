package server

import (
	"maps"
	"sync"
	"time"
)

// streamOwner is a connection or a routed request.
type streamOwner interface{ Kill() }

// streamRegistry lists the connections whose output has a streamed reply, which reads the store while it is sent.
type streamRegistry struct {
	mutex sync.Mutex
	// sent holds a channel that is closed when the connection's streams are.
	sent map[streamOwner]chan struct{}
	// startTimes maps each key of sent to the time.Time of its addition.
	startTimes sync.Map
}

func (r *streamRegistry) add(s streamOwner) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sent[s] == nil {
		r.sent[s] = make(chan struct{})
		r.startTimes.Store(s, time.Now())
	}
}

func (r *streamRegistry) remove(s streamOwner) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.sent[s])
	delete(r.sent, s)
	r.startTimes.Delete(s)
}

// CloseStreams disconnects the clients of streamed replies, and waits until none reads the store.
// Call it between closing the shard and closing its store.
func (s *Server) CloseStreams() {
	s.streams.mutex.Lock()
	open := maps.Clone(s.streams.sent)
	s.streams.mutex.Unlock()
	for streaming := range open {
		streaming.Kill()
	}
	for _, sent := range open {
		<-sent
	}
}

// CloseStreamsOlderThan disconnects the clients of the streamed replies that began over maxAge ago, and returns their number.
func (s *Server) CloseStreamsOlderThan(maxAge time.Duration) (clientCount int) {
	for streaming, startTime := range s.streams.startTimes.Range {
		if time.Since(startTime.(time.Time)) > maxAge {
			streaming.(streamOwner).Kill()
			clientCount++
		}
	}
	return clientCount
}
