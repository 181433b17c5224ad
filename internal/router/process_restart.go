package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/vmihailenco/msgpack/v5"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/router/restart"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	// successorTimeout bounds the wait for a new process to reach the cluster.
	successorTimeout = 10 * time.Second
	// credentialsRequest follows the version in the answer of a new process that cannot check its cluster without a user.
	credentialsRequest = 1
	// replacedReloadInterval separates the reloads of the credentials by a process that has been replaced.
	replacedReloadInterval = time.Second
)

var errReplaced = errors.New("it has been replaced already")

// describePorts lists the settings that inherited sockets cannot follow.
func (c *ProcessConfig) describePorts() string {
	return fmt.Sprintf("--listen %q, --http-listen %q, TLS %t, users %t", c.Listen, c.HTTPListen, c.Credentials.TLSDirectory != "", c.Credentials.UsersFile != "")
}

// startSuccessor returns once a new process is ready and has the listeners. After an error, this process still serves.
func (p *process) startSuccessor(ctx context.Context) (*restart.Channel, error) {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	channel, pid, answer, err := restart.StartSuccessor(ctx, p.lineage, p.router.shards.GetClusterID(), []byte(p.config.describePorts()))
	if err != nil {
		return nil, err
	}
	// The answer starts with the successor's cluster version.
	if len(answer) == 0 || clusterversion.Version(answer[0]) < clusterversion.MinPeer {
		err = fmt.Errorf("the new process %w", clusterversion.ErrOldPeer)
	} else if len(answer) > 1 && answer[1] == credentialsRequest {
		err = p.lendCredentials(ctx, channel)
	}
	if err == nil {
		err = channel.SendListener(p.listener)
	}
	if err == nil && p.httpListener != nil {
		err = channel.SendListener(p.httpListener)
	}
	if err == nil && p.config.RecordSuccessor != nil {
		err = p.config.RecordSuccessor(pid)
	}
	if err == nil {
		_, err = daemon.SdNotify(false, fmt.Sprint("MAINPID=", pid))
	}
	if err != nil {
		channel.Close()
		return nil, err
	}
	p.router.config.Logger.Info("a new process replaces the router", "pid", pid, "connection_count", p.router.countConnections())
	return channel, nil
}

// serveAsReplaced hands the connections over, and serves the others. Operators and supervisors address only the newest process.
// So this one reloads its credentials by itself, and stops with the newest, after which a supervisor starts the service again.
func (p *process) serveAsReplaced(ctx context.Context, successor *restart.Channel) {
	defer successor.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		p.lineage.WaitForSuccessors()
		p.router.config.Logger.Info("the process that replaced the router has ended, so this one stops too")
		cancel()
	}()
	go p.serveSignals(ctx, time.Tick(replacedReloadInterval), func(context.Context) (*restart.Channel, error) {
		return nil, errReplaced
	})
	p.router.HandOver(ctx, successor.Send, func(ctx context.Context) { requestConfirmation(ctx, successor) })
}

// inheritListeners returns after the predecessor's first handover message, when that has stopped accepting.
func (p *process) inheritListeners(ctx context.Context, predecessor *restart.Channel) error {
	ports, _, err := predecessor.Receive()
	if err != nil {
		return err
	}
	if own := p.config.describePorts(); string(ports) != own {
		return fmt.Errorf("a handover cannot change the ports from %s to %s; stop and start the router", ports, own)
	}
	err = p.router.waitUntilReady(ctx)
	if err != nil {
		return err
	}
	err = p.announceReadiness(ctx, predecessor)
	if err == nil {
		p.listener, err = predecessor.ReceiveListener()
	}
	if err == nil && p.config.HTTPListen != "" {
		p.httpListener, err = predecessor.ReceiveListener()
	}
	if err != nil {
		return err
	}
	return p.adoptMessage(ctx, predecessor)
}

// announceReadiness first checks the cluster with a user of the predecessor, if the nodes have only answered NOAUTH.
func (p *process) announceReadiness(ctx context.Context, predecessor *restart.Channel) error {
	shards := p.router.shards
	if shards.GetClusterID() == "" || shards.HasMap() {
		return predecessor.Send([]byte{byte(clusterversion.Latest)}, NoDescriptor)
	}
	err := predecessor.Send([]byte{byte(clusterversion.Latest), credentialsRequest}, NoDescriptor)
	if err != nil {
		return err
	}
	var principals []shardclient.Principal
	encoded, _, err := predecessor.Receive()
	if err == nil {
		err = msgpack.Unmarshal(encoded, &principals)
	}
	if err == nil {
		// A simultaneous reload may have revoked some of them.
		for _, principal := range principals {
			if _, _, err = shards.Authenticate(ctx, principal.Username, principal.Password); err == nil {
				break
			}
		}
	}
	if err != nil {
		return fmt.Errorf("check that the seeds belong to cluster %s: %w", shards.GetClusterID(), err)
	}
	return predecessor.Send(nil, NoDescriptor)
}

// lendCredentials answers a credentialsRequest, and returns once the successor has reached the same cluster.
func (p *process) lendCredentials(ctx context.Context, successor *restart.Channel) error {
	stopClosing := context.AfterFunc(ctx, successor.Close)
	encoded, err := msgpack.Marshal(p.router.shards.ListAcceptedPrincipals())
	if err == nil {
		err = successor.Send(encoded, NoDescriptor)
	}
	if err == nil {
		_, _, err = successor.Receive()
	}
	if !stopClosing() || err != nil {
		return errors.Join(errors.New("the new process did not reach the same cluster"), ctx.Err(), err)
	}
	return nil
}

// requestConfirmation sends an empty message, which the successor answers after ConfirmAdoption.
func requestConfirmation(ctx context.Context, successor *restart.Channel) {
	defer context.AfterFunc(ctx, successor.Close)()
	if successor.Send(nil, NoDescriptor) == nil {
		_, _, _ = successor.Receive() // A successor that has failed has nothing to confirm.
	}
}

// adoptMessage fails only with the channel.
func (p *process) adoptMessage(ctx context.Context, predecessor *restart.Channel) error {
	message, descriptor, err := predecessor.Receive()
	if err != nil {
		return err
	}
	if len(message) == 0 {
		p.router.ConfirmAdoption(ctx)
		return predecessor.Send(nil, NoDescriptor)
	}
	err = p.router.Adopt(message, descriptor)
	if err != nil {
		p.router.config.Logger.Warn("closed a connection of the previous process", "error", err)
		_ = unix.Close(descriptor) // The message may have had none.
	}
	return nil
}

func (p *process) adoptConnections(ctx context.Context, predecessor *restart.Channel) {
	defer predecessor.Close()
	defer p.router.EndAdoption()
	defer context.AfterFunc(ctx, predecessor.Close)()
	var err error
	for err == nil {
		err = p.adoptMessage(ctx, predecessor)
	}
	if errors.Is(err, io.EOF) {
		p.router.config.Logger.Info("the previous process has no connections left")
	}
}
