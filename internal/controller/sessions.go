package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// relayTimeout lets a node try the other follower before its own timeout.
	relayTimeout = 800 * time.Millisecond
	// maxNodeMessageBytes closes a session. The largest heartbeat lists every second slot as fenced.
	maxNodeMessageBytes = 1 << 20
)

// sessionServer serves api.SessionStream.
type sessionServer struct {
	feed            *feed
	isOwnCluster    func(id string) bool
	answerHeartbeat func(context.Context, api.Heartbeat) (api.HeartbeatReply, error)

	mutex sync.Mutex
	// announcement is an encoded message with LeaderTerm, or "". announced is closed and replaced when it changes.
	announcement string
	announced    chan struct{}
}

// announceLeadership takes a term of 0 when the leadership has ended.
func (s *sessionServer) announceLeadership(term uint64, silentControllers []string) {
	line := string(encodeLine(api.ControllerMessage{LeaderTerm: &term, SilentControllers: silentControllers}))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if line != s.announcement {
		close(s.announced)
		s.announcement, s.announced = line, make(chan struct{})
	}
}

func (s *sessionServer) pushAnnouncements(ctx context.Context, connection net.Conn) {
	for {
		s.feed.nodeTraffic.YieldProcessor()
		s.mutex.Lock()
		line, announced := s.announcement, s.announced
		s.mutex.Unlock()
		if line != "" {
			writeOrClose(connection, []byte(line))
		}
		select {
		case <-announced:
		case <-ctx.Done():
			return
		}
	}
}

func (s *sessionServer) serveSession(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input := &io.LimitedReader{R: connection}
	endWatch, sentVersion := func() {}, make(chan uint64, 1)
	sentVersion <- 0
	var heartbeat api.Heartbeat
	var clusterID string
	for decoder := json.NewDecoder(input); ; {
		var message api.NodeMessage
		input.N = maxNodeMessageBytes
		if decoder.Decode(&message) != nil {
			return
		}
		switch {
		case !s.isOwnCluster(cmp.Or(clusterID, message.ClusterID)):
			return
		case clusterID == "":
			clusterID = message.ClusterID
			go s.pushAnnouncements(ctx, connection)
		case message.Heartbeat != nil:
			heartbeat = *message.Heartbeat
			s.sendAnswer(ctx, connection, heartbeat)
		case message.Delta != nil:
			heartbeat = message.Delta.ApplyTo(heartbeat)
			s.sendAnswer(ctx, connection, heartbeat)
		case message.Watch != nil:
			endWatch()
			endWatch = s.startWatch(ctx, connection, message.Watch.Version, sentVersion)
		case message.EndsWatch:
			endWatch()
		}
	}
}

// startWatch takes the element of sentVersion until the watch has ended, so that a session carries no update twice.
func (s *sessionServer) startWatch(ctx context.Context, connection net.Conn, version uint64, sentVersion chan uint64) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() { sentVersion <- s.feed.pushUpdates(ctx, connection, max(version, <-sentVersion)) }()
	return cancel
}

func (s *sessionServer) sendAnswer(ctx context.Context, connection net.Conn, heartbeat api.Heartbeat) {
	reply, err := s.answerHeartbeat(ctx, heartbeat)
	message := api.ControllerMessage{Reply: &reply}
	if err != nil {
		message = api.ControllerMessage{Error: &transport.Error{Code: transport.CodeFailed, Message: err.Error()}}
		errors.As(err, &message.Error)
	}
	writeOrClose(connection, encodeLine(message))
}

func (c *controller) isOwnCluster(id string) (isOwn bool) {
	c.machine.read(func(state *clusterstate.State) { isOwn = id != "" && id == state.ClusterID })
	return isOwn
}

// answerHeartbeat relays heartbeat unless this controller leads. A node asks a follower only if the leader does not answer.
func (c *controller) answerHeartbeat(ctx context.Context, heartbeat api.Heartbeat) (api.HeartbeatReply, error) {
	l, refusal := c.getLeader()
	if refusal == nil {
		l.heartbeats.recordSessionUse(heartbeat.PeerAddress, time.Now())
		return l.nodes.receiveHeartbeat(ctx, heartbeat)
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	return api.SendHeartbeat.CallWith(heartbeat, func(request []byte) ([]byte, error) {
		return c.config.Endpoint.RelayCall(ctx, refusal, api.SendHeartbeat.Name(), request)
	})
}
