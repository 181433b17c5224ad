// Package transport connects the processes of a cluster. Each process has one peer port that
// serves JSON methods over HTTP, and upgrades connections to raw streams for Raft and bulk data.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/rpc/admission"
)

// WireVersion is the version of all peer traffic. A process refuses requests of another version.
const WireVersion = "1"

// SenderHeader is the request header that holds the sender's advertised peer address.
const SenderHeader = "Slotkv-Sender"

const (
	versionHeader     = "Slotkv-Version"
	clusterNameHeader = "Slotkv-Cluster-Name"
	clusterIDHeader   = "Slotkv-Cluster-Id"

	readHeaderTimeout = 5 * time.Second
	// bodyTimeout bounds the transfer of a request, and of a response.
	bodyTimeout       = 2 * time.Minute
	clientIdleTimeout = time.Minute
	maxHeaderBytes    = 16 << 10
)

// Config configures an Endpoint.
type Config struct {
	// Address is the advertised peer address, which identifies this process.
	Address string
	// IsAlias, if set, reports whether address may be another name of this process. A request that
	// was sent to any other address than Address or an alias is refused.
	IsAlias func(address string) bool
	// ClusterName must be equal on both ends of a connection.
	ClusterName string
	// TLS, if set, secures both accepted and dialed connections. Its GetConfigForClient, if set, supplies
	// the configuration of both, so that certificates can change.
	TLS *tls.Config
	// MaxConnections limits the accepted connections. The default is the quota of a node.
	MaxConnections int
	// HasPriority exempts the connections that this process dials from waiting behind those of others.
	HasPriority bool
	Logger      *slog.Logger
}

// Endpoint is the server and the client of one process's peer traffic. Handlers may be registered
// and replaced at any time.
type Endpoint struct {
	config    Config
	clusterID atomic.Value // string
	server    *http.Server
	limiter   descriptors.ConnectionLimiter
	client    *http.Transport
	methods   sync.Map // method name to rawHandler
	streams   sync.Map // stream name to StreamHandler

	// reservedClient has the connections of Method.CallReserved.
	reservedClient *http.Transport

	relayCount                     atomic.Int64
	dialBudgets                    dialBudgets
	tlsSessions                    tls.ClientSessionCache
	handshakes, priorityHandshakes *admission.Queue

	// lifetime ends at Close, which closes the accepted streams.
	lifetime context.Context
	cancel   context.CancelFunc
}

// NewEndpoint returns an endpoint that can dial at once and accepts connections after Serve.
func NewEndpoint(config Config) *Endpoint {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	e := &Endpoint{
		config:             config,
		tlsSessions:        tls.NewLRUClientSessionCache(maxSessionCount),
		handshakes:         admission.NewQueue(handshakesPerSecond, maxHandshakeWait),
		priorityHandshakes: admission.NewQueue(handshakesPerSecond, maxHandshakeWait),
	}
	e.clusterID.Store("")
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	e.limiter.MaxCount = cmp.Or(config.MaxConnections, descriptors.GetQuota().NodePeerConnections)
	router := http.NewServeMux()
	router.HandleFunc("POST /method/{name...}", e.checkSender(e.serveMethod))
	router.HandleFunc("POST /stream/{name...}", e.checkSender(e.serveStream))
	e.server = &http.Server{
		Handler:           e.checkRecipient(router),
		ReadHeaderTimeout: readHeaderTimeout,
		ConnState:         e.limiter.TrackState,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       2 * clientIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	e.client = &http.Transport{
		DialContext:         e.dialForCall,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     clientIdleTimeout,
		DisableCompression:  true,
	}
	e.reservedClient = e.client.Clone()
	return e
}

// GetAddress returns the advertised peer address.
func (e *Endpoint) GetAddress() string { return e.config.Address }

// GetIdentity returns the cluster name and the advertised address, which identify this process.
func (e *Endpoint) GetIdentity() string { return e.config.ClusterName + " " + e.config.Address }

// SetClusterID makes the endpoint refuse peers that know another cluster ID. A process that has
// not joined a cluster yet sends no ID.
func (e *Endpoint) SetClusterID(id string) { e.clusterID.Store(id) }

// Serve accepts peer connections until Close.
func (e *Endpoint) Serve(listener net.Listener) error {
	if e.config.TLS != nil {
		listener = tls.NewListener(carrierListener{listener}, &tls.Config{GetConfigForClient: e.admitHandshake})
	}
	if err := e.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close closes the listener and every accepted connection.
func (e *Endpoint) Close() error {
	e.cancel()
	e.client.CloseIdleConnections()
	e.reservedClient.CloseIdleConnections()
	return e.server.Close()
}

func (e *Endpoint) identifyPeers(header http.Header, recipient string) {
	header.Set(recipientHeader, recipient)
	header.Set(SenderHeader, e.config.Address)
	header.Set(versionHeader, WireVersion)
	header.Set(clusterNameHeader, e.config.ClusterName)
	header.Set(clusterIDHeader, e.clusterID.Load().(string))
}

func (e *Endpoint) checkSender(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		version, name, id := r.Header.Get(versionHeader), r.Header.Get(clusterNameHeader), r.Header.Get(clusterIDHeader)
		localID := e.clusterID.Load().(string)
		switch {
		case r.Header["Origin"] != nil:
			// A browser sends Origin with every POST, also after DNS rebinding to a loopback address.
			http.Error(w, "the peer port refuses a request with an Origin header", http.StatusForbidden)
		case version != WireVersion:
			writeError(w, Errorf(CodeWrongVersion, "%s uses wire version %q, not %q", e.GetAddress(), WireVersion, version))
		case name != e.config.ClusterName:
			writeError(w, Errorf(CodeWrongCluster, "%s belongs to another cluster: its name is %q, not %q", e.GetAddress(), e.config.ClusterName, name))
		case id != "" && localID != "" && id != localID:
			writeError(w, Errorf(CodeWrongCluster, "%s belongs to another cluster: its ID is %q, not %q", e.GetAddress(), localID, id))
		default:
			e.dialBudgets.recordAnswer(r.Header.Get(SenderHeader))
			next(w, r)
		}
	}
}

func formatURL(address, kind, name string) string {
	return fmt.Sprintf("http://%s/%s/%s", address, kind, name)
}
