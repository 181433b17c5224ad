// Package node wires the packages into the two kinds of server process: a node and a controller.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/slotkv/slotkv/internal/base/buildinfo"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// ProcessConfig holds the settings that nodes and controllers share.
type ProcessConfig struct {
	Directory   string
	ClusterName string
	// Machine and Zone name the failure domains. Either may be empty.
	Machine, Zone string
	// PeerAdvertise defaults to PeerListen.
	PeerListen, PeerAdvertise string
	// HTTPListen is the address of the monitoring endpoints, or empty for none.
	HTTPListen string
	// Controllers are the advertised addresses of all controllers.
	Controllers []string
	Credentials auth.ServerOptions
	Logger      *slog.Logger
	// FlushLog waits for the lines that Logger has queued. It is nil if Logger queues none.
	FlushLog func()
}

// process holds the resources that nodes and controllers share.
type process struct {
	config   ProcessConfig
	identity api.ProcessIdentity
	// shutdown ends when the process is asked to stop.
	shutdown       context.Context
	credentials    auth.ServerCredentials
	endpoint       *transport.Endpoint
	controllerList *addresslist.List
	peerListener   net.Listener
	// httpListener is nil if ProcessConfig.HTTPListen is empty.
	httpListener net.Listener
	lock         *flock.Flock
	// startupWarnings do not change once the process serves.
	startupWarnings     []string
	reloadStatus        auth.ReloadStatus
	stopCredentialWatch func()
}

// bindProcess checks the settings and binds the ports, without touching the data directory.
func bindProcess(config ProcessConfig, maxPeerConnections int) (*process, error) {
	for _, address := range config.Controllers {
		if err := checkAdvertised("controllers", address); err != nil {
			return nil, err
		}
	}
	config.PeerAdvertise = cmp.Or(config.PeerAdvertise, config.PeerListen)
	config.Credentials.AdvertisedHost, _, _ = net.SplitHostPort(config.PeerAdvertise) // checkAdvertised reports an error.
	credentials, err := config.Credentials.Load()
	if err != nil {
		return nil, err
	}
	p := &process{config: config, credentials: credentials, identity: api.ProcessIdentity{Version: buildinfo.Version, StartedAt: time.Now().UTC()}}
	if p.peerListener, err = credentials.ListenForPeers(config.PeerListen); err != nil {
		return nil, err
	}
	p.endpoint = transport.NewEndpoint(transport.Config{
		Address: config.PeerAdvertise, ClusterName: config.ClusterName, TLS: credentials.PeerTLS, Logger: config.Logger,
		MaxConnections: maxPeerConnections, IsAlias: p.isAlias, HasPriority: slices.Contains(config.Controllers, config.PeerAdvertise),
	})
	p.controllerList = addresslist.New(p.endpoint, config.Controllers, config.Directory, config.Logger)
	p.stopCredentialWatch = p.watchCredentials()
	err = checkAdvertised("the advertised peer address", config.PeerAdvertise)
	if err == nil && config.HTTPListen != "" {
		p.httpListener, err = credentials.ListenForClients(config.HTTPListen)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// isAlias lets nodes name a controller differently than it advertises itself. A node is always
// dialed at its advertised address.
func (p *process) isAlias(address string) bool {
	return slices.Contains(p.config.Controllers, p.config.PeerAdvertise) && !slices.Contains(p.controllerList.GetAddresses(), address)
}

// checkAdvertised rejects an address that another process could not dial.
func checkAdvertised(setting, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s: %w", setting, err)
	}
	if number, err := net.LookupPort("tcp", port); err != nil || number == 0 {
		return fmt.Errorf("%s: address %q needs a port from 1 to 65535", setting, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s: address %q names no host; advertise one that other machines can reach", setting, address)
	}
	return nil
}

// lockDirectory creates the data directory and excludes other processes from it. It refuses the directory of
// a process of otherKind, which has otherLogDirectory.
func (p *process) lockDirectory(otherKind, otherLogDirectory string) error {
	if segments, _ := fs.Glob(os.DirFS(p.config.Directory), otherLogDirectory+"/*.segment"); len(segments) > 0 { // The pattern is valid.
		return fmt.Errorf("data directory %s belongs to a %s", p.config.Directory, otherKind)
	}
	if err := createPrivateDirectory(p.config.Directory); err != nil {
		return err
	}
	p.lock = flock.New(filepath.Join(p.config.Directory, "LOCK"))
	isLocked, err := p.lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("data directory %s is locked by another process", p.config.Directory)
	} else if err == nil {
		p.controllerList.LoadFile()
	}
	return err
}

func (p *process) servePeers() error { return p.endpoint.Serve(p.peerListener) }

// exitOnFault ends the process at once, because state that failed to reach the disk must not be
// served or acknowledged. The next start repairs the replica from its peers.
func (p *process) exitOnFault(err error) {
	message := "stopping after a storage fault"
	if errors.Is(err, clusterversion.ErrOldPeer) {
		message = "stopping beside an unsupported release"
	}
	p.logFatalError(message, err)
	os.Exit(1)
}

// logFatalError writes the last line of a process that ends without returning from its main function.
func (p *process) logFatalError(message string, err error) {
	p.config.Logger.Error(message, "error", err)
	if p.config.FlushLog != nil {
		p.config.FlushLog()
	}
}

// restartProcess replaces the program by a new start with the same arguments. It returns only if that fails.
func restartProcess() error {
	const runningImage = "/proc/self/exe"
	executable, err := os.Readlink(runningImage)
	if err != nil {
		return err
	}
	// Another release may have been installed at the path. Otherwise the path is better, because it names the process.
	if strings.HasSuffix(executable, " (deleted)") {
		executable = runningImage
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}

func (p *process) close() {
	p.stopCredentialWatch()
	p.endpoint.Close()
	p.peerListener.Close()
	if p.httpListener != nil {
		p.httpListener.Close()
	}
	if p.lock != nil {
		p.lock.Close()
	}
}
