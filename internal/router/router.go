// Package router gives applications one endpoint for a whole cluster. It keeps the order and the state of each client connection,
// and leaves redirects and retries to package shardclient. docs/design/router.md describes it.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/statistics"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	// DefaultClientMemoryBytes is the default of Config.ClientMemoryBytes.
	DefaultClientMemoryBytes = 512 << 20
	// DefaultMaxClients applies if the limit on open files allows it.
	DefaultMaxClients  = 100_000
	defaultAuthTimeout = 10 * time.Second
	maxPollerCount     = 8
	// These limits for each processor leave about half of it to established connections while all clients reconnect.
	acceptsPerSecond = 8000
	acceptBurst      = 16
)

// Config configures a Router. Zero limits select the defaults.
type Config struct {
	Shards shardclient.Config
	Logger *slog.Logger
	// Advertise is the address in the map that cluster clients read. The default is the local address of their connection.
	Advertise string
	// TLS, if set, is required of every client.
	TLS *tls.Config
	// RequestTimeout is the time from a request's arrival to its answer at the latest.
	RequestTimeout time.Duration
	// AuthTimeout bounds the TLS handshake, and the authentication.
	AuthTimeout time.Duration
	// StopGracePeriod is the time for which Close lets watches and transactions end. It is at least pipelineGracePeriod.
	StopGracePeriod time.Duration
	// SlowThreshold is the latency from which a request enters SLOWLOG. A negative one disables the log.
	SlowThreshold time.Duration
	MaxClients    int
	// ClientMemoryBytes bounds the requests, transactions, watched keys and replies of all connections.
	ClientMemoryBytes int64
}

// Router serves the client port of a router process.
type Router struct {
	config     Config
	startTime  time.Time
	commands   []commandEntry // by command.Command.ID
	shards     *shardclient.Client
	lifetime   context.Context
	cancel     context.CancelFunc
	isStopping atomic.Bool
	// isPipelineGraceOver is set pipelineGracePeriod after isStopping.
	isPipelineGraceOver atomic.Bool
	// callLifetime outlasts all connections.
	callLifetime context.Context
	cancelCalls  context.CancelFunc
	// successor is set during HandOver.
	successor atomic.Pointer[successor]
	// isAdopting is set while a predecessor may pass further connections.
	isAdopting atomic.Bool
	// restoring counts the adopted connections whose subscriptions have not started.
	restoring sync.WaitGroup

	pollers         []*clientconn.Poller
	handshakes      *clientconn.HandshakeLimiter
	unauthenticated clientconn.UnauthenticatedSet
	memory          membudget.Budget
	// heapLimitBytes is 0 unless limitHeap runs.
	heapLimitBytes atomic.Int64
	// listenerMemory bounds the tracked keys and the subscriptions.
	listenerMemory membudget.Budget
	// splitMemory bounds the attempts of pops on several slots. They may wait without end, and so must not fill memory.
	splitMemory    membudget.Budget
	popRuns        popRunTable
	tracker        keyTracker
	scripts        scriptCache
	messagePollers pollerTable
	// channelOutageAt is when a forwarding last failed while slot 0 had no leader, or nil.
	channelOutageAt atomic.Pointer[time.Time]
	// queuedPositionCount counts the positions in connectionForwardings.
	queuedPositionCount atomic.Int64
	// forwardings may outlast their connections.
	forwardings           sync.WaitGroup
	connectionForwardings forwardingQueues[*connection]
	slotForwardings       forwardingQueues[slotSetKey]
	// slowForwardingCount of them have lasted for maxForwardingDelay without an outage.
	slowForwardingCount atomic.Int32
	// backlogForwarding admits one claim of outboxes, so that their messages are queued in order.
	backlogForwarding *semaphore.Weighted
	slowLog           statistics.SlowLog
	counters          counters
	// anonymousRole is the role of a client without credentials. It is nil until a node has reported it.
	anonymousRole atomic.Pointer[auth.Role]
	// declaredLibraries maps the name of each authenticated user to its library, which may be "".
	declaredLibraries sync.Map
	// clusterView is the map for the address that was last asked for one.
	clusterView atomic.Pointer[topology.View]

	mutex            sync.Mutex
	connections      map[int64]*connection
	lastConnectionID int64
	running          sync.WaitGroup
}

// New returns a router that accepts clients after Serve. It connects to the cluster in the background.
func New(config Config) (*Router, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Shards.Logger = cmp.Or(config.Shards.Logger, config.Logger)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, shardclient.DefaultTimeout)
	config.AuthTimeout = cmp.Or(config.AuthTimeout, defaultAuthTimeout)
	config.MaxClients = cmp.Or(config.MaxClients, min(DefaultMaxClients, descriptors.GetQuota().ClientConnections))
	config.ClientMemoryBytes = cmp.Or(config.ClientMemoryBytes, DefaultClientMemoryBytes)
	r := &Router{
		config: config, startTime: time.Now(), commands: buildCommandEntries(), connections: map[int64]*connection{},
		handshakes: clientconn.NewHandshakeLimiter(config.ClientMemoryBytes), backlogForwarding: semaphore.NewWeighted(1),
	}
	r.slowLog.Threshold.Store(int64(cmp.Or(config.SlowThreshold, server.DefaultSlowThreshold)))
	r.memory.LimitBytes = config.ClientMemoryBytes
	r.listenerMemory.LimitBytes = r.memory.LimitBytes / 4
	r.splitMemory.LimitBytes = r.memory.LimitBytes / 2
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), maxPollerCount) {
		poller, err := clientconn.NewPoller()
		if err != nil {
			r.closePollers()
			return nil, err
		}
		r.pollers = append(r.pollers, poller)
		go poller.Run()
	}
	r.lifetime, r.cancel = context.WithCancel(context.Background())
	r.callLifetime, r.cancelCalls = context.WithCancel(context.Background())
	config.Shards.RequestTimeout = config.RequestTimeout
	r.shards = shardclient.New(config.Shards)
	return r, nil
}

func (r *Router) closePollers() {
	for _, poller := range r.pollers {
		poller.Close()
	}
}

// Serve accepts TCP connections from listener until Close, and then returns nil.
func (r *Router) Serve(listener net.Listener) error { return r.acceptConnections(r.lifetime, listener) }

func (r *Router) acceptConnections(ctx context.Context, listener net.Listener) error {
	processorCount := runtime.GOMAXPROCS(0)
	limiter := rate.NewLimiter(rate.Limit(acceptsPerSecond*processorCount), acceptBurst*processorCount)
	return clientconn.AcceptConnections(ctx, listener, r.config.Logger, func(accepted *net.TCPConn) {
		r.admitConnection(accepted)
		time.Sleep(limiter.Reserve().Delay())
	})
}

func (r *Router) admitConnection(accepted *net.TCPConn) {
	c := newConnection(r)
	err := c.socket.Open(accepted, &r.memory)
	_ = accepted.Close() // The connection has its own descriptor.
	if err != nil {
		return
	}
	if r.addConnection(c) {
		c.startServing()
		return
	}
	if r.lifetime.Err() == nil {
		r.counters.rejectedConnections.Add(1)
		if r.config.TLS == nil {
			_, _ = c.socket.SendAvailable([]byte("-ERR max number of clients reached\r\n")) // The connection closes either way.
		}
	}
	_ = c.socket.Close()
}

func (r *Router) addConnection(c *connection) (isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lifetime.Err() != nil || !r.unauthenticated.AdmitOrEvict(&c.socket, len(r.connections), r.config.MaxClients) {
		return false
	}
	r.lastConnectionID++
	c.identity.ID = r.lastConnectionID
	r.connections[c.identity.ID] = c
	r.running.Add(1)
	return true
}

func (r *Router) removeConnection(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, c.identity.ID)
	r.running.Done()
}

func (r *Router) listConnections() []*connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.connections))
}

// closeShardClient is the part of Close that follows the end of the last connection.
func (r *Router) closeShardClient() {
	r.waitForForwardings(r.config.RequestTimeout)
	waitForRegistration(r.callLifetime, r.getPollerVersions(), unsubscribeTimeout) // Counts would wait for filters that just vanish.
	r.cancelCalls()
	r.shards.Close()
	r.forwardings.Wait()
	r.closePollers()
}
