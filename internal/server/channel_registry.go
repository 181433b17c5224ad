package server

import (
	"maps"
	"slices"
	"sync"
)

// channelRegistry maps shard channels to their subscribers on this node.
type channelRegistry struct {
	mutex     sync.RWMutex
	byChannel map[string]map[*client]struct{}
}

func (r *channelRegistry) add(channel string, subscriber *client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byChannel[channel] == nil {
		r.byChannel[channel] = map[*client]struct{}{}
	}
	r.byChannel[channel][subscriber] = struct{}{}
}

func (r *channelRegistry) remove(channel string, subscriber *client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byChannel[channel], subscriber)
	if len(r.byChannel[channel]) == 0 {
		delete(r.byChannel, channel)
	}
}

func (r *channelRegistry) countSubscribers(channel []byte) int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.byChannel[string(channel)])
}

func (r *channelRegistry) listChannels() []string {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Keys(r.byChannel))
}

func (r *channelRegistry) broadcast(message *channelMessage) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for subscriber := range r.byChannel[message.channel] {
		subscriber.enqueueMail(mail{message: message})
	}
}
