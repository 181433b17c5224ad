package shardservice

import (
	"sync"
)

// callGroups holds calls until a channel is closed, with one goroutine for each channel.
type callGroups struct {
	resumeCalls func([]*call)

	mutex     sync.Mutex
	byChannel map[<-chan struct{}][]*call
}

func (g *callGroups) addCall(c *call, done <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.byChannel == nil {
		g.byChannel = map[<-chan struct{}][]*call{}
	}
	calls := g.byChannel[done]
	g.byChannel[done] = append(calls, c)
	if calls == nil {
		go g.resumeAfter(done)
	}
}

func (g *callGroups) resumeAfter(done <-chan struct{}) {
	<-done
	g.mutex.Lock()
	calls := g.byChannel[done]
	delete(g.byChannel, done)
	g.mutex.Unlock()
	g.resumeCalls(calls)
}
