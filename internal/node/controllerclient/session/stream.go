package session

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// silenceTimeout closes a stream that a proxy holds open. The kernel detects other broken connections sooner.
	silenceTimeout = 3 * api.KeepaliveInterval
	// maxUnsentCount messages close the session of a controller that reads nothing.
	maxUnsentCount = 16
	// leaderlessRedialDivisor shortens the delay after a refused connection while no leader is known. A refusal costs no controller anything.
	leaderlessRedialDivisor = 4
)

var redialDelays = backoff.Exponential{Min: 50 * time.Millisecond, Max: 2 * time.Second}

// session is an open api.SessionStream.
type session struct {
	stream *transport.MessageStream
	unsent chan api.NodeMessage
	// heartbeat is the last one that was sent. Pool.mutex guards it.
	heartbeat api.Heartbeat
	// isReading is false while the node processes a message.
	isReading atomic.Bool
}

// hasUnmergedInput reports whether the node is slower than the controller.
func (s *session) hasUnmergedInput() bool { return !s.isReading.Load() || s.stream.HasUnreadBytes() }

func (s *session) sendMessage(message api.NodeMessage) {
	select {
	case s.unsent <- message:
	default:
		go s.stream.Close()
	}
}

func writeLine(stream *transport.MessageStream, message any) error {
	line, err := json.Marshal(message)
	if err != nil {
		return err
	}
	stream.Send([][]byte{append(line, '\n')})
	return stream.Flush()
}

func (p *Pool) maintainStream(ctx context.Context, index int, address string) {
	for delays := redialDelays; ; {
		isUsed, err := p.connectController(ctx, index, address)
		p.config.Logger.Debug("the stream to a controller ended", "controller", address, "error", err)
		if isUsed {
			delays.Reset()
		}
		delay := delays.DrawDelay()
		hasLeader := p.forgetController(index)
		if !hasLeader && errors.Is(err, syscall.ECONNREFUSED) {
			delay /= leaderlessRedialDivisor
		}
		if clock.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// connectController returns when the stream ends. isUsed reports whether it lasted for a heartbeat interval.
func (p *Pool) connectController(ctx context.Context, index int, address string) (isUsed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := p.config.Endpoint.DialPersistentStream(ctx, address, api.SessionStream)
	if err != nil {
		return false, err
	}
	context.AfterFunc(ctx, stream.Close)
	openedAt := time.Now()
	err = p.runSession(ctx, index, &session{stream: stream, unsent: make(chan api.NodeMessage, maxUnsentCount)})
	return time.Since(openedAt) > api.HeartbeatInterval, err
}

func (p *Pool) runSession(ctx context.Context, index int, s *session) error {
	s.sendMessage(api.NodeMessage{ClusterID: p.config.ClusterID})
	p.addSession(index, s)
	go p.writeMessages(ctx, index, s)
	// A json.Decoder would keep a buffer of the size of the whole map.
	for reader := bufio.NewReader(s.stream); ; {
		s.isReading.Store(true)
		line, err := reader.ReadBytes('\n')
		s.isReading.Store(false)
		if err != nil {
			return err
		}
		var message api.ControllerMessage
		if err := json.Unmarshal(line, &message); err != nil {
			return err
		}
		if message.MapUpdate != nil {
			// Each source continues a version that the view has had, so a late update of a former one leaves no gap.
			p.config.View.Merge(*message.MapUpdate)
		} else {
			p.receiveMessage(index, message)
		}
	}
}

func (p *Pool) writeMessages(ctx context.Context, index int, s *session) {
	defer s.stream.Close()
	silenceChecks := time.Tick(silenceTimeout)
	for {
		select {
		case <-ctx.Done():
			return
		case <-silenceChecks:
			if p.isSilent(index) {
				return
			}
		case message := <-s.unsent:
			if writeLine(s.stream, message) != nil {
				return
			}
		}
	}
}

func (p *Pool) isSilent(index int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sentAt := p.controllers[index].sentAt
	return !sentAt.IsZero() && time.Since(sentAt) > silenceTimeout
}

func (p *Pool) addSession(index int, s *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions[index], p.controllers[index].hasSession = s, true
	if index == p.mapSource {
		p.requestMap()
	}
	// The delay lets the chosen source and the leader connect too.
	time.AfterFunc(pushTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.switchMapSourceUnlessPushed(0)
		p.sendQueuedHeartbeat()
	})
}

func (p *Pool) forgetController(index int) (hasLeader bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.controllers[index].sentAt.IsZero() {
		p.config.RequestHeartbeat()
	}
	p.sessions[index], p.controllers[index] = nil, controllerState{}
	if index == p.mapSource {
		p.switchMapSource()
	}
	return p.findLeader() != noController
}

func (p *Pool) receiveMessage(index int, message api.ControllerMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	controller, heartbeat := &p.controllers[index], p.sessions[index].heartbeat
	switch {
	case message.LeaderTerm != nil:
		p.receiveAnnouncement(index, *message.LeaderTerm, message.SilentControllers)
		return
	case message.Reply != nil:
		p.finishHeartbeat(heartbeat, *message.Reply, nil)
	case message.Error != nil:
		p.finishHeartbeat(heartbeat, api.HeartbeatReply{}, message.Error)
	default:
		return
	}
	controller.sentAt = time.Time{}
	p.sendQueuedHeartbeat()
}

func (p *Pool) receiveAnnouncement(index int, term uint64, silentControllers []string) {
	isNewTerm := p.controllers[index].leaderTerm != term
	p.controllers[index].leaderTerm = term
	if p.findLeader() != index {
		return
	}
	if isNewTerm {
		p.config.RequestHeartbeat() // A new leader knows nothing about this node.
	}
	// A source that still claims an earlier term has not heard of this leader.
	for p.mapSource != index &&
		(p.controllers[p.mapSource].leaderTerm != 0 || slices.Contains(silentControllers, p.addresses[p.mapSource])) {
		p.switchMapSource()
	}
}
