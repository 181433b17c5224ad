// Package changefeed answers CHANGES. A cursor holds all of a consumer's state, and a node only caches what it has read ahead.
// See docs/design/change-log.md.
package changefeed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/node/logtail"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

const (
	// maxWait is well below the timeouts of routers and stock clients.
	maxWait = 500 * time.Millisecond
	// stallTimeout exceeds a failover, which consumers do not see.
	stallTimeout  = 5 * time.Second
	retryInterval = 50 * time.Millisecond
	maxReplyBytes = 4 << 20

	maxSessionCount    = 32
	sessionIdleTimeout = 15 * time.Second
)

// Feed implements shard.ChangeFeed.
type Feed struct {
	cluster logtail.Cluster
	// readClock returns the highest time that this node knows.
	readClock func() hlc.Timestamp
	lifetime  context.Context
	stop      context.CancelFunc

	mutex sync.Mutex
	// idleSessions are in the order of their last use.
	idleSessions []*session
}

// New returns a Feed that runs until Close.
func New(cluster logtail.Cluster, readClock func() hlc.Timestamp) *Feed {
	f := &Feed{cluster: cluster, readClock: readClock}
	f.lifetime, f.stop = context.WithCancel(context.Background())
	return f
}

// Close ends the calls to other nodes.
func (f *Feed) Close() { f.stop() }

// session belongs to one request at a time.
type session struct {
	slots    slot.Set
	position Position
	// isStarting is set until the first reply to PresentCursor.
	isStarting bool
	// unread are the transactions up to through that have not been delivered.
	unread  []loggedTransaction
	through hlc.Timestamp
	// rounds delivers the results of the tail, which is at most one round ahead.
	rounds     chan round
	progressAt time.Time
	failure    error
	stop       context.CancelFunc
	idleTimer  *time.Timer
}

type round struct {
	transactions []loggedTransaction
	through      hlc.Timestamp
	err          error
}

// ReadChanges waits up to maxWait for a selected transaction.
func (f *Feed) ReadChanges(archiveID string, request *command.ChangesRequest) (page command.ChangesPage, _ error) {
	cursor, err := ParseCursor(request.Cursor)
	position, clusterPrefix := cursor.Position, fmt.Sprintf("%.*s", clusterPrefixLength, changelog.GetClusterID(archiveID))
	if err != nil {
		return page, err
	} else if cursor.ClusterPrefix != "" && cursor.ClusterPrefix != clusterPrefix {
		// A promoted standby and its former primary have different changes at the same timestamps.
		return page, command.Errorf("%s cursor %q belongs to another cluster; the IDs of this one end in %s", command.CodeFeedGap, request.Cursor, clusterPrefix)
	} else if now := f.readClock(); position.Timestamp > now.AddDuration(hlc.MaxOffset) {
		return page, command.Errorf("ERR cursor %s is in the future; the time is %s", request.Cursor, now)
	}
	s := f.takeSession(request.Slots, position)
	defer f.keepSession(s)
	deadline := time.NewTimer(maxWait)
	defer deadline.Stop()
	for page.Lines = s.takeLines(clusterPrefix, request); len(page.Lines) == 0 && s.receiveRound(deadline.C); {
		page.Lines = s.takeLines(clusterPrefix, request)
	}
	switch {
	case s.position != position:
	case logtail.IsGap(s.failure):
		return page, command.Errorf("%s %v", command.CodeFeedGap, s.failure)
	case s.failure != nil && time.Since(s.progressAt) > stallTimeout, s.position == Position{}:
		return page, command.Errorf("UNAVAILABLE the change feed cannot advance; repeat the command: %v", cmp.Or(s.failure, context.DeadlineExceeded))
	}
	page.Cursor = Cursor{s.position, clusterPrefix}.String()
	return page, nil
}

// takeLines advances s.position past the transactions that it returns or skips.
func (s *session) takeLines(clusterPrefix string, request *command.ChangesRequest) (lines [][]byte) {
	for byteCount := 0; len(s.unread) > 0 && len(lines) < request.Count && byteCount < maxReplyBytes; s.unread = s.unread[1:] {
		if next := &s.unread[0]; next.Compare(s.position) > 0 {
			s.position = next.Position
			if line := next.encodeLine(clusterPrefix, request.IsSelected); line != nil {
				lines, byteCount = append(lines, line), byteCount+len(line)
			}
		}
	}
	if end := makeEndPosition(s.through); len(s.unread) == 0 && s.through != 0 && end.Compare(s.position) > 0 {
		s.position, s.unread = end, nil
	}
	return lines
}

// receiveRound reports whether the request may wait for another.
func (s *session) receiveRound(deadline <-chan time.Time) bool {
	// The first reply of a feed that starts at the present defines that time.
	if logtail.IsGap(s.failure) || s.isStarting && s.position != (Position{}) {
		s.isStarting = false
		return false
	}
	select {
	case next := <-s.rounds:
		if next.through > s.through {
			s.progressAt = time.Now()
		}
		s.unread, s.through, s.failure = next.transactions, next.through, next.err
		return true
	case <-deadline:
		return false
	}
}

func (f *Feed) takeSession(slots slot.Set, position Position) *session {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if index := slices.IndexFunc(f.idleSessions, func(s *session) bool { return s.position == position && s.slots == slots }); index >= 0 {
		s := f.idleSessions[index]
		f.idleSessions = slices.Delete(f.idleSessions, index, index+1)
		s.idleTimer.Stop()
		return s
	}
	ctx, stop := context.WithCancel(f.lifetime)
	s := &session{
		slots: slots, position: position, isStarting: position == Position{}, through: position.getCompleteTimestamp(),
		rounds: make(chan round), progressAt: time.Now(), stop: stop,
	}
	go sendRounds(ctx, logtail.New(f.cluster, slots, s.through, false), slots, s.rounds)
	return s
}

// keepSession drops a session that has ended, or that has no position which a later request could name.
func (f *Feed) keepSession(s *session) {
	if logtail.IsGap(s.failure) || s.position == (Position{}) {
		s.stop()
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.idleSessions) == maxSessionCount {
		f.removeSession(f.idleSessions[0])
	}
	f.idleSessions = append(f.idleSessions, s)
	s.idleTimer = time.AfterFunc(sessionIdleTimeout, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.removeSession(s)
	})
}

// removeSession requires f.mutex. It ignores a session that is in use.
func (f *Feed) removeSession(s *session) {
	if index := slices.Index(f.idleSessions, s); index >= 0 {
		f.idleSessions = slices.Delete(f.idleSessions, index, index+1)
		s.idleTimer.Stop()
		s.stop()
	}
}

func sendRounds(ctx context.Context, tail *logtail.Tail, slots slot.Set, rounds chan<- round) {
	joiner := tradeJoiner{slots: slots, openTrades: map[keyspace.TransactionID]*openTrade{}}
	for {
		changes, err := tail.ReadChanges(ctx)
		transactions, through := joiner.joinTrades(numberTransactions(changes), tail.GetThrough())
		select {
		case rounds <- round{transactions, through, err}:
		case <-ctx.Done():
			return
		}
		if err != nil && clock.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}
