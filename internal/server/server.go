// Package server serves the Redis Cluster protocol to clients. It owns the
// connections, authentication, reply order and every command that concerns a
// connection or the cluster instead of stored data.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/base/fairshare"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/admin"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/commitgroup"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/leaderping"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/server/statistics"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	defaultClientMemoryBytes = 256 << 20
	defaultAuthTimeout       = 10 * time.Second
	// budgetBytesPerClient keeps all connections, with their queued input, within a fifth of the node's memory.
	budgetBytesPerClient = 20 << 10
	// These estimate a connection with a queued request, and what TLS adds to it.
	connectionBytes    = 4 << 10
	tlsConnectionBytes = 12 << 10
	// startedRequestBytes estimates what a started request holds without a charge: its input buffer, its
	// stack, and what is below the step of its Meter. waitingReplyBytes estimates one that has executed.
	startedRequestBytes = 128 << 10
	waitingReplyBytes   = 32 << 10
	minStartedCount     = 128
	defaultClientCount  = 10_000

	defaultReplyDrainTimeout = 3 * time.Second
)

// Config configures a Server. Zero limits select the defaults.
type Config struct {
	View *topology.View
	// Shard returns the node's replica, or nil while the node is a spare.
	Shard func() *shard.Shard
	Admin admin.Caller
	// Clock, if set, corrects TIME as the shard's clock corrects expiry.
	Clock *hlc.Clock
	// Endpoint, if set, carries the requests of package forwarding in both directions.
	Endpoint          *transport.Endpoint
	ForwardingTimeout time.Duration
	// ReplyDrainTimeout bounds the wait of Close for clients that have not read their replies.
	ReplyDrainTimeout time.Duration
	Logger            *slog.Logger
	// OnOperatorAction, if set, is told of each request that can change the cluster. It must not block.
	OnOperatorAction func(api.OperatorAction)

	// Users, if set, makes clients authenticate.
	Users *auth.Users
	// TLS, if set, is required of every client.
	TLS *tls.Config
	// AuthTimeout bounds the TLS handshake and authentication together.
	AuthTimeout time.Duration

	MaxClients int
	// ClientMemoryBytes bounds the large commands, queued transactions and unsent
	// replies of all connections. A quarter as much again bounds watched and tracked keys.
	ClientMemoryBytes int64
	// MemoryLease is how long one large request may exclude others, and how long one that was refused memory waits.
	MemoryLease time.Duration
	// SlowThreshold is the latency from which a request enters SLOWLOG. A negative one disables the log.
	SlowThreshold time.Duration
	// MemoryBudgetBytes is the node's memory budget. It sets the default of MaxClients.
	MemoryBudgetBytes int64
}

// Server is the client port of a node.
type Server struct {
	config    Config
	startTime time.Time
	pauses    clock.PauseDetector
	// runID distinguishes this process from earlier ones at its address.
	runID    string
	commands []commandEntry // by command.Command.ID

	// lifetime ends at Close, which cancels the calls to Admin.
	lifetime context.Context
	cancel   context.CancelFunc

	bufferBudget membudget.Budget
	watchBudget  membudget.Budget
	preloaders   *semaphore.Weighted
	replyGroups  commitgroup.Groups[*connection]
	readGroups   readGroups
	// sharedWrites has room for every connection, each of which is in it at most once.
	sharedWrites    chan *connection
	stopWorkers     func()
	poller          *clientconn.Poller
	scheduler       *scheduler.Scheduler
	memory          *scheduler.Memory
	shardService    *shardservice.Service
	waiters         *blocking.Queues
	broker          *pubsub.Broker
	handshakes      *clientconn.HandshakeLimiter
	unauthenticated clientconn.UnauthenticatedSet
	controllerRelay *admin.ControllerRelay
	forwarder       *forwarding.Client
	pinger          leaderping.Pinger
	// keylessCalls leaves half of the calls of forwarder to requests with keys.
	keylessCalls *semaphore.Weighted
	streams      streamRegistry
	// channelMatching admits one search of the channels by a pattern.
	channelMatching *semaphore.Weighted
	slowLog         statistics.SlowLog
	counters        statistics.Counters
	commandStats    statistics.CommandTable
	// watchingCount is the number of connections that have a watchSet.
	watchingCount atomic.Int64
	// watchCounts holds the number of connections that watch each slot, also after it has moved.
	watchCounts [slot.Count]atomic.Int32

	mutex       sync.Mutex
	connections map[int64]*client
	// relayCount is the number of shard streams that the node relays, or serves for a follower.
	relayCount int
	// relaysByUser omits those that have been evicted.
	relaysByUser     fairshare.Table[*relay]
	lastConnectionID int64
	running          sync.WaitGroup
}

// New returns a server that accepts clients after Serve.
func New(config Config) (*Server, error) {
	poller, err := clientconn.NewPoller()
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.AuthTimeout = cmp.Or(config.AuthTimeout, defaultAuthTimeout)
	config.ForwardingTimeout = cmp.Or(config.ForwardingTimeout, forwarding.DefaultTimeout)
	config.ReplyDrainTimeout = cmp.Or(config.ReplyDrainTimeout, defaultReplyDrainTimeout)
	config.MaxClients = cmp.Or(config.MaxClients, getDefaultMaxClients(config.MemoryBudgetBytes))
	config.ClientMemoryBytes = cmp.Or(config.ClientMemoryBytes, defaultClientMemoryBytes)
	config.MemoryLease = cmp.Or(config.MemoryLease, defaultMemoryLease)
	config.SlowThreshold = cmp.Or(config.SlowThreshold, DefaultSlowThreshold)
	s := &Server{
		config:          config,
		startTime:       time.Now(),
		runID:           topology.DeriveNodeID(rand.Text()),
		commands:        buildCommandEntries(),
		commandStats:    statistics.NewCommandTable(),
		poller:          poller,
		memory:          scheduler.NewMemory(int(config.ClientMemoryBytes/sharedInputDivisor), config.MemoryLease),
		sharedWrites:    make(chan *connection, config.MaxClients),
		connections:     map[int64]*client{},
		readGroups:      readGroups{byBarrier: map[<-chan struct{}][]pendingTurn{}},
		waiters:         blocking.NewQueues(config.Clock),
		handshakes:      clientconn.NewHandshakeLimiter(config.ClientMemoryBytes),
		controllerRelay: admin.NewControllerRelay(config.Admin),
		keylessCalls:    semaphore.NewWeighted(admin.MaxRelayedCount),
		forwarder:       forwarding.NewClient(config.Endpoint, config.ForwardingTimeout),
		pinger:          leaderping.Pinger{Endpoint: config.Endpoint},
		streams:         streamRegistry{sent: map[streamOwner]chan struct{}{}},
		channelMatching: semaphore.NewWeighted(1),
		preloaders:      semaphore.NewWeighted(maxPreloaderCount),
	}
	s.bufferBudget.LimitBytes, s.watchBudget.LimitBytes = config.ClientMemoryBytes, config.ClientMemoryBytes/4
	s.scheduler, err = scheduler.New(scheduler.Config{
		MaxStartedCount: max(int(config.ClientMemoryBytes/startedRequestBytes), minStartedCount), Poll: poller.Poll, IsPaused: s.isCongested,
		PollDescriptor: poller.GetDescriptor(),
	})
	if err != nil {
		poller.Close()
		return nil, err
	}
	s.replyGroups.Answer = s.sendGroupReplies
	s.slowLog.Threshold.Store(int64(config.SlowThreshold))
	s.stopWorkers = sync.OnceFunc(func() {
		close(s.sharedWrites)
		s.scheduler.Close()
		poller.Close()
	})
	s.scheduler.Start()
	go sendSharedReplies(s.sharedWrites)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.broker = pubsub.NewBroker(s.lifetime, pubsub.Config{
		View: config.View, Memory: &s.bufferBudget, Endpoint: config.Endpoint, DialTimeout: config.ForwardingTimeout,
	})
	s.shardService = newShardService(s)
	go s.pauses.RunSampling(s.lifetime)
	if config.Endpoint != nil {
		forwarding.HandleRequests(config.Endpoint, s.serveForwardedRequest)
		config.Endpoint.HandleStream(relayedStreamName, s.serveRelayedStream)
		s.broker.HandleRelayStreams(config.Shard)
	}
	return s, nil
}

// isCongested reports whether further requests would only hold memory while they wait for earlier ones.
func (s *Server) isCongested() bool {
	leader, waitingCount := s.getLeader(), s.replyGroups.CountWaiting()+s.shardService.CountWaitingReplies()
	return leader != nil && leader.IsBacklogged() || s.bufferBudget.IsExceededBy(2*clientconn.MaxStalledExcessPercent) ||
		int64(waitingCount) >= max(s.bufferBudget.LimitBytes/waitingReplyBytes, minStartedCount)
}

// hasSpareCapacity reports whether one connection may use further processors and memory.
func (s *Server) hasSpareCapacity() bool {
	return s.scheduler.HasSpareProcessors() && s.bufferBudget.GetUsedBytes() < s.bufferBudget.LimitBytes/sharedInputDivisor
}

// GetClientMemory returns the budget of Config.ClientMemoryBytes, which running commands share.
func (s *Server) GetClientMemory() *membudget.Budget { return &s.bufferBudget }

// EstimateConnectionBytes returns the memory of the open connections that GetClientMemory omits.
func (s *Server) EstimateConnectionBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.config.TLS != nil {
		return int64(len(s.connections)) * (connectionBytes + tlsConnectionBytes)
	}
	return int64(len(s.connections)) * connectionBytes
}

func getDefaultMaxClients(memoryBudgetBytes int64) int {
	count := int(cmp.Or(memoryBudgetBytes/budgetBytesPerClient, defaultClientCount))
	return min(count, descriptors.GetQuota().ClientConnections)
}

// Serve accepts TCP connections from listener until Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	return clientconn.AcceptConnections(s.lifetime, listener, s.config.Logger, s.admitConnection)
}

func (s *Server) admitConnection(conn *net.TCPConn) {
	c, err := newConnection(s, conn)
	if _ = conn.Close(); err != nil {
		return
	}
	if s.addConnection(c) {
		c.start()
		return
	}
	// A node that is stopping only closes the connection, so that the client tries another node.
	if s.lifetime.Err() == nil {
		s.counters.RejectedConnectionCount.Add(1)
		if s.config.TLS == nil {
			_, _ = c.socket.SendAvailable([]byte("-ERR max number of clients reached\r\n")) // The connection closes either way.
		}
	}
	_ = c.socket.Close()
}

func (s *Server) addConnection(c *connection) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil || !s.unauthenticated.AdmitOrEvict(&c.socket, s.countClientDescriptors(), s.config.MaxClients) {
		return false
	}
	s.lastConnectionID++
	c.client.id, c.client.profile.ID = s.lastConnectionID, s.lastConnectionID
	s.connections[c.client.id] = &c.client
	s.running.Add(1)
	return true
}

// admitPeerRequest makes Close wait for running.Done, because the shard closes next. It fails after Close.
func (s *Server) admitPeerRequest() (isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAdmitted = s.lifetime.Err() == nil; isAdmitted {
		s.running.Add(1)
	}
	return isAdmitted
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c.client.id)
	s.running.Done()
}

func (s *Server) listClients() []*client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.connections))
}

// Close stops accepting clients, answers the commands that have been executed
// and closes every connection. Call it before closing the shard.
func (s *Server) Close() {
	s.cancel()
	for _, c := range s.listClients() {
		c.socket.KillAfterReplies()
	}
	defer time.AfterFunc(s.config.ReplyDrainTimeout, func() {
		for _, c := range s.listClients() {
			c.socket.Kill()
		}
	}).Stop()
	s.running.Wait()
	s.stopWorkers()
}

// SetStoreStalled says whether workers wait for a stalled store that no new request will read. Further workers then
// send the redirects and the invalidations. Repeated calls disconnect a cache whose own request keeps those back.
func (s *Server) SetStoreStalled(isStalled bool) {
	if s.scheduler.SetStalled(isStalled); isStalled {
		s.disconnectStaleCaches()
	}
}
