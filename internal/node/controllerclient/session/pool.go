// Package session keeps a node's streams to all controllers. It sends heartbeats to their leader, and merges the map
// that one of them pushes. A fault changes which stream is used, and opens none.
package session

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// pushTimeout follows the time for which a controller may delay an update. The first one holds the whole map.
	pushTimeout          = 250 * time.Millisecond
	firstPushTimeout     = 2 * time.Second
	maxPushDoublingCount = 6
)

var errNoAnswer = errors.New("no controller has answered the heartbeat")

// Config configures a Pool. Its functions must neither block nor call the Pool.
type Config struct {
	Endpoint    *transport.Endpoint
	ClusterID   string
	Controllers *addresslist.List
	View        *topology.View
	Logger      *slog.Logger
	// OnAnswer receives the answer to a heartbeat, or an error if it is late. The answer may still follow.
	OnAnswer func(api.Heartbeat, api.HeartbeatReply, error)
	// RequestHeartbeat asks for SubmitHeartbeat ahead of its schedule.
	RequestHeartbeat func()
}

// Pool is safe for concurrent use.
type Pool struct {
	config Config

	mutex sync.Mutex
	routing
	// addresses has the indexes of controllers and sessions. It only grows, and a replaced controller has no session.
	addresses []string
	// sessions has nil for each controller without hasSession.
	sessions []*session
	// queued is nil unless a heartbeat waits for a recipient.
	queued *api.Heartbeat
	// mapSource is the last controller that was asked to push the map.
	mapSource int
	// switchCount counts the changes of mapSource since the map was last current.
	switchCount    int
	isAwaitingPush bool
	// overdueTimer is nil unless a heartbeat has been submitted since the last answer or timeout.
	overdueTimer *time.Timer
}

// NewPool returns a pool that connects during Run.
func NewPool(config Config) *Pool {
	addresses := slices.Clone(config.Controllers.GetAddresses())
	count := len(addresses)
	return &Pool{
		config: config, addresses: addresses, sessions: make([]*session, count), mapSource: rand.N(count),
		routing: routing{controllers: make([]controllerState, count), relayIndex: rand.N(count)},
	}
}

// Run keeps a stream to each current controller open until ctx ends.
func (p *Pool) Run(ctx context.Context) error {
	stopFunctions := map[string]func(){}
	for {
		changed, addresses := p.config.Controllers.GetChangeSignal(), p.config.Controllers.GetAddresses()
		isStopping := ctx.Err() != nil
		for address, stopStream := range stopFunctions {
			if isStopping || !slices.Contains(addresses, address) {
				stopStream()
				delete(stopFunctions, address)
			}
		}
		if isStopping {
			return nil
		}
		for _, address := range addresses {
			if stopFunctions[address] == nil {
				stopFunctions[address] = p.startStream(ctx, address)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// startStream runs maintainStream until stop, which waits for its end.
func (p *Pool) startStream(ctx context.Context, address string) (stop func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.addresses, address) {
		p.addresses, p.sessions, p.controllers = append(p.addresses, address), append(p.sessions, nil), append(p.controllers, controllerState{})
	}
	index := slices.Index(p.addresses, address)
	ctx, cancel := context.WithCancel(ctx)
	var connection sync.WaitGroup
	connection.Go(func() { p.maintainStream(ctx, index, address) })
	return func() {
		cancel()
		connection.Wait()
	}
}

// SubmitHeartbeat sends heartbeat when a controller can take it, unless a newer one has replaced it by then.
func (p *Pool) SubmitHeartbeat(heartbeat api.Heartbeat) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queued = &heartbeat
	p.sendQueuedHeartbeat()
	if p.overdueTimer == nil {
		p.restartOverdueTimer(heartbeat)
	}
}

// The methods below require the mutex.

func (p *Pool) sendQueuedHeartbeat() {
	if p.queued == nil {
		return
	}
	index := p.chooseRecipient(time.Now())
	if index == noController {
		return
	}
	recipient := p.sessions[index]
	recipient.sendMessage(api.NewHeartbeatMessage(recipient.heartbeat, *p.queued))
	recipient.heartbeat, p.queued, p.controllers[index].sentAt = *p.queued, nil, time.Now()
	p.restartOverdueTimer(recipient.heartbeat)
}

func (p *Pool) restartOverdueTimer(heartbeat api.Heartbeat) {
	p.stopOverdueTimer()
	var timer *time.Timer
	timer = time.AfterFunc(answerTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		switch {
		case p.overdueTimer != timer:
		case slices.ContainsFunc(p.sessions, func(s *session) bool { return s != nil && s.hasUnmergedInput() }):
			p.restartOverdueTimer(heartbeat) // The answer may have arrived.
		default:
			p.finishHeartbeat(heartbeat, api.HeartbeatReply{}, errNoAnswer)
			p.config.RequestHeartbeat()
		}
	})
	p.overdueTimer = timer
}

func (p *Pool) stopOverdueTimer() {
	if p.overdueTimer != nil {
		p.overdueTimer.Stop()
		p.overdueTimer = nil
	}
}

func (p *Pool) finishHeartbeat(heartbeat api.Heartbeat, reply api.HeartbeatReply, err error) {
	p.stopOverdueTimer()
	p.switchMapSourceUnlessPushed(reply.MapVersion)
	p.config.OnAnswer(heartbeat, reply, err)
}

// switchMapSourceUnlessPushed leaves a source that is silent or cut off from the leader, which has named version.
// Each source repeats the updates, so the timeout doubles for a node that is merely slow to read them.
func (p *Pool) switchMapSourceUnlessPushed(version uint64) {
	view, source := p.config.View, p.mapSource
	heldVersion := view.GetVersion()
	switch {
	case p.sessions[source] == nil:
		p.switchMapSource()
		return
	case p.isAwaitingPush || version == 0:
		return
	case heldVersion >= version:
		p.switchCount = 0
		return
	}
	timeout := pushTimeout + time.Duration(view.CountNodes()/2)*api.PushDelayPerWatcher
	if heldVersion == 0 {
		timeout = firstPushTimeout
	}
	p.isAwaitingPush = true
	time.AfterFunc(timeout<<p.switchCount, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isAwaitingPush = false
		switch {
		case view.GetVersion() >= version:
			p.switchCount = 0
		case p.mapSource == source && (p.sessions[source] == nil || !p.sessions[source].hasUnmergedInput()):
			p.switchCount = min(p.switchCount+1, maxPushDoublingCount)
			p.switchMapSource()
		}
	})
}

func (p *Pool) switchMapSource() {
	next := p.chooseMapSource(p.mapSource)
	if next == noController || next == p.mapSource {
		return
	}
	if previous := p.sessions[p.mapSource]; previous != nil {
		previous.sendMessage(api.NodeMessage{EndsWatch: true})
	}
	p.mapSource = next
	p.requestMap()
}

func (p *Pool) requestMap() {
	p.sessions[p.mapSource].sendMessage(api.NodeMessage{Watch: &api.WatchRequest{Version: p.config.View.GetVersion()}})
}
