package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
)

const (
	// firstAttemptTimeout bounds one attempt. It doubles after each timeout, so a slow method still
	// completes.
	firstAttemptTimeout = time.Second
	minRetryDelay       = 8 * time.Millisecond
	maxRetryDelay       = 320 * time.Millisecond

	// A replica that has not answered after pingDelay is pinged, and is unreachable if the ping takes
	// pingTimeout. Their sum is what a failed link adds to a call; a slow handler is not repeated.
	pingDelay   = 25 * time.Millisecond
	pingTimeout = 75 * time.Millisecond
	// pingMethod has no handler, because an Error also proves that both directions work.
	pingMethod = "ping"
	// maxRelayCount bounds the connections that a follower opens to a leader which is slow for all callers.
	maxRelayCount = 64
)

// Route is a path to the leader of a Group.
type Route struct {
	Address string
	// IsRelayed asks the replica at Address to forward the request to its leader.
	IsRelayed bool
	// isReserved selects the connections of Method.CallReserved.
	isReserved bool
}

// Group calls the leader of a Raft group, starting with the replica that answered last.
type Group struct {
	endpoint *Endpoint

	mutex     sync.Mutex
	addresses []string
	leader    string
}

// NewGroup returns a client of the replicas at addresses.
func (e *Endpoint) NewGroup(addresses []string) *Group {
	return &Group{endpoint: e, addresses: addresses}
}

// SetAddresses replaces the replicas of the group.
func (g *Group) SetAddresses(addresses []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addresses = addresses
}

// GetAddresses returns the replicas of the group. The result is read-only.
func (g *Group) GetAddresses() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.addresses
}

func (g *Group) listCandidates() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return append([]string{g.leader}, g.addresses...)
}

func (g *Group) setLeader(address string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leader = address
}

// CallRaw is Method.CallLeader with an encoded request.
func (g *Group) CallRaw(ctx context.Context, name string, request []byte) ([]byte, error) {
	return FindLeader(ctx, g, func(ctx context.Context, route Route) ([]byte, error) {
		return g.endpoint.callRoute(ctx, route, name, request)
	})
}

// FindLeader calls attempt with one replica after another, following leader hints and backing off
// after each round, until attempt succeeds, returns an Error that is not retryable, or ctx ends.
//
// An unreachable replica does not hold up the search: its attempt continues concurrently with the
// next ones, and a follower that names it as the leader is asked to relay. So a call survives the
// failure of any one link. Every attempt has returned when FindLeader does.
func FindLeader[Result any](ctx context.Context, group *Group, attempt func(context.Context, Route) (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	s := &leaderSearch[Result]{
		group: group, attempt: attempt, timeout: firstAttemptTimeout, candidates: group.listCandidates(),
		results: make(chan attemptResult[Result]), failedPings: make(chan string),
		isTried: map[string]bool{}, isPending: map[string]bool{}, isUnreachable: map[string]bool{}, isForeign: map[string]bool{},
	}
	defer s.goroutines.Wait()
	defer cancel(errSuperseded)
	return s.run(ctx)
}

type attemptResult[Result any] struct {
	route      Route
	value      Result
	err        error
	isTimedOut bool
}

// leaderSearch is the state of one FindLeader. Only the goroutine of run changes it.
type leaderSearch[Result any] struct {
	group       *Group
	attempt     func(context.Context, Route) (Result, error)
	timeout     time.Duration
	goroutines  sync.WaitGroup
	results     chan attemptResult[Result]
	failedPings chan string

	// candidates and isTried describe the current round, which waits for the replica at awaited.
	candidates []string
	isTried    map[string]bool
	awaited    string
	// isPending and isUnreachable describe the latest direct attempt on each address.
	isPending, isUnreachable map[string]bool
	isRelayPending           bool
	// isForeign holds the addresses at which another cluster has answered.
	isForeign map[string]bool
}

func (s *leaderSearch[Result]) run(ctx context.Context) (none Result, _ error) {
	lastErr := errors.New("no replica has replied")
	var nextRound <-chan time.Time
	for delays := (backoff.Exponential{Min: minRetryDelay, Max: maxRetryDelay}); ctx.Err() == nil; {
		if s.startNextCandidate(ctx); s.awaited == "" && nextRound == nil {
			delay := delays.DrawDelay()
			if s.isRelayPending {
				delay = max(delay, pingTimeout) // Further rounds only look for a new leader.
			}
			nextRound = time.After(delay)
		}
		select {
		case <-ctx.Done():
		case <-nextRound:
			nextRound, s.candidates = nil, s.group.listCandidates()
			clear(s.isTried)
		case address := <-s.failedPings:
			s.isUnreachable[address] = true
			s.stopAwaiting(address)
		case result := <-s.results:
			if !IsRetryable(result.err) && !s.isForeignMinority(result) {
				if !result.route.IsRelayed {
					s.group.setLeader(result.route.Address)
				}
				return result.value, result.err
			}
			lastErr = result.err
			s.handleFailure(ctx, result)
		}
	}
	return none, fmt.Errorf("%s: %w; last error: %w", NoLeaderText, context.Cause(ctx), lastErr)
}

// NoLeaderText starts the error of a call that has reached no leader of its group.
const NoLeaderText = "no leader answered"

// IsRetryable reports whether another replica, or a later attempt, could answer a call that has failed with err.
func IsRetryable(err error) bool {
	remote, isRemote := errors.AsType[*Error](err)
	return err != nil && (!isRemote || remote.Code == CodeNotLeader || remote.Code == CodeUnavailable)
}

// isForeignMinority reports whether result is the refusal of another cluster that has at most half of the
// group's addresses, as after it has taken over that of a stopped replica.
func (s *leaderSearch[Result]) isForeignMinority(result attemptResult[Result]) bool {
	if !HasCode(result.err, CodeWrongCluster) {
		return false
	}
	s.isForeign[result.route.Address] = true
	addresses := s.group.listCandidates()[1:]
	slices.Sort(addresses)
	return 2*len(s.isForeign) <= len(slices.Compact(addresses))
}

func (s *leaderSearch[Result]) startNextCandidate(ctx context.Context) {
	for ; s.awaited == "" && len(s.candidates) > 0; s.candidates = s.candidates[1:] {
		if address := s.candidates[0]; address != "" && !s.isTried[address] && !s.isPending[address] {
			s.awaited, s.isTried[address], s.isPending[address], s.isUnreachable[address] = address, true, true, false
			s.startAttempt(ctx, Route{Address: address})
		}
	}
}

func (s *leaderSearch[Result]) stopAwaiting(address string) {
	if s.awaited == address {
		s.awaited = ""
	}
}

func (s *leaderSearch[Result]) handleFailure(ctx context.Context, result attemptResult[Result]) {
	if result.isTimedOut {
		s.timeout *= 2
	}
	if result.route.IsRelayed {
		s.isRelayPending = false
		return
	}
	address := result.route.Address
	s.isPending[address] = false
	s.stopAwaiting(address)
	remote, isRemote := errors.AsType[*Error](result.err)
	if !result.isTimedOut {
		s.isUnreachable[address] = !isRemote
	}
	if !isRemote {
		return
	}
	s.candidates = append([]string{remote.Leader}, s.candidates...)
	if s.isUnreachable[remote.Leader] && !s.isRelayPending {
		s.isRelayPending = true
		s.startAttempt(ctx, Route{Address: address, IsRelayed: true})
	}
}

func (s *leaderSearch[Result]) startAttempt(ctx context.Context, route Route) {
	attemptContext, cancel := context.WithTimeout(ctx, s.timeout)
	pingContext, stopPings := context.WithCancelCause(attemptContext)
	if !route.IsRelayed {
		s.goroutines.Go(func() { s.pingUntilFailure(pingContext, route.Address) })
	}
	s.goroutines.Go(func() {
		value, err := s.attempt(attemptContext, route)
		result := attemptResult[Result]{route, value, err, attemptContext.Err() != nil}
		stopPings(errSuperseded)
		cancel()
		select {
		case s.results <- result:
		case <-ctx.Done():
		}
	})
}

// Ping reports whether the process at address answers before ctx ends.
func (e *Endpoint) Ping(ctx context.Context, address string) (isAnswered bool) {
	_, err := e.CallRaw(ctx, address, pingMethod, nil)
	_, isAnswered = errors.AsType[*Error](err)
	return isAnswered
}

// pingUntilFailure reports address on failedPings if it stops answering before ctx ends.
func (s *leaderSearch[Result]) pingUntilFailure(ctx context.Context, address string) {
	for delay := pingDelay; clock.Sleep(ctx, delay) == nil; delay = min(2*delay, maxRetryDelay) {
		pingContext, cancel := context.WithTimeout(ctx, pingTimeout)
		isAnswered := s.group.endpoint.Ping(pingContext, address)
		cancel()
		if !isAnswered && ctx.Err() == nil {
			select {
			case s.failedPings <- address:
			case <-ctx.Done():
			}
			return
		}
	}
}

// RelayCall forwards a request that a local handler has answered with refusal. The target is the
// leader that this process knows, never an address from the caller, and it does not relay again.
func (e *Endpoint) RelayCall(ctx context.Context, refusal error, name string, request []byte) ([]byte, error) {
	local, isTyped := errors.AsType[*Error](refusal)
	if !isTyped || local.Code != CodeNotLeader || local.Leader == "" {
		return nil, refusal
	}
	relayCount := e.relayCount.Add(1)
	defer e.relayCount.Add(-1)
	if relayCount > maxRelayCount {
		return nil, Errorf(CodeUnavailable, "%s already relays %d calls", e.GetAddress(), maxRelayCount)
	}
	response, err := e.CallRaw(ctx, local.Leader, name, request)
	if _, isRemote := errors.AsType[*Error](err); err != nil && !isRemote {
		return nil, Errorf(CodeUnavailable, "relay through %s: %v", e.GetAddress(), err)
	}
	return response, err
}
