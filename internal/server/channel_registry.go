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
	// feeds receive the messages of all channels.
	feeds []*relayFeed
}

func (r *channelRegistry) addFeed(feed *relayFeed) (removeFeed func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.feeds = append(r.feeds, feed)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.feeds = slices.DeleteFunc(r.feeds, func(other *relayFeed) bool { return other == feed })
	}
}

func (r *channelRegistry) countFeeds() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.feeds)
}

func (r *channelRegistry) relayMessage(message *channelMessage) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, feed := range r.feeds {
		feed.enqueueMessage(message)
	}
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
