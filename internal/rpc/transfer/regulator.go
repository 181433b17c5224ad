package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// probePeer costs what a commit does: a round trip, and a sync on the peer.
	probePeer = transport.Method[struct{}, probeResult]("transfer.probe")
	// pausePeer makes a process, and those that send to it, pause their bulk work.
	pausePeer = transport.Method[time.Duration, struct{}]("transfer.pause")

	probeTimeout = 2 * time.Second
	probeBytes   = 4096
	maxPause     = time.Second
	// sendingTimeout spans the gaps between the files of a transfer, and between the moves of a plan.
	sendingTimeout = time.Second
)

// Regulator paces all bulk work of a process: on its own disk, and toward each peer. It is safe for
// concurrent use. A nil Regulator delays nothing.
type Regulator struct {
	lifetime  context.Context
	endpoint  *transport.Endpoint
	objective time.Duration
	disk      *resource
	// peers maps a hop to its *resource.
	peers sync.Map

	// sendingUntil is in Unix nanoseconds.
	sendingUntil atomic.Int64

	probePath string
	syncs     singleflight.Group
}

// StartRegulator serves the probes of peers until the endpoint closes. It overwrites the file at probePath, which lies on
// the disk of the data. objective is that of pacing.NewPacer.
func StartRegulator(lifetime context.Context, endpoint *transport.Endpoint, probePath string, objective time.Duration) *Regulator {
	r := &Regulator{lifetime: lifetime, endpoint: endpoint, objective: objective, probePath: probePath}
	r.disk = r.newResource(endpoint.GetAddress(), describeDisk(endpoint.GetAddress()), objective, func() (probeResult, error) { return r.probeDisk(lifetime) })
	r.disk.isLocal = true
	probePeer.Handle(endpoint, r.serveProbe)
	pausePeer.Handle(endpoint, r.servePause)
	return r
}

func (r *Regulator) newResource(address, limit string, objective time.Duration, probe func() (probeResult, error)) *resource {
	return &resource{lifetime: r.lifetime, address: address, limit: limit, probe: probe, turn: make(chan struct{}, 1), pacer: pacing.NewPacer(objective)}
}

// probeDisk joins a running sync, so a stalled disk blocks one thread.
func (r *Regulator) probeDisk(ctx context.Context) (probeResult, error) {
	startedAt := time.Now()
	select {
	case result := <-r.syncs.DoChan("", func() (any, error) { return r.syncProbeFile() }):
		return probeResult{SyncDuration: min(result.Val.(time.Duration), time.Since(startedAt))}, result.Err
	case <-ctx.Done():
		return probeResult{}, context.Cause(ctx)
	}
}

// syncProbeFile times only the sync, so that waits for a processor count as little as possible.
func (r *Regulator) syncProbeFile() (duration time.Duration, _ error) {
	file, err := vfs.Default.OpenReadWrite(r.probePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	if _, err = file.WriteAt(make([]byte, probeBytes), 0); err == nil {
		startedAt := time.Now()
		err = file.SyncData()
		duration = time.Since(startedAt)
	}
	return duration, errors.Join(err, file.Close())
}

func (r *Regulator) serveProbe(ctx context.Context, _ struct{}) (probeResult, error) {
	result, _ := r.probeDisk(ctx) // The work itself meets the errors of the disk.
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	result.Pause = r.disk.pacer.GetRemainingPause(time.Now())
	return result, context.Cause(ctx)
}

// hop leads to the peer at address. A forwarder tolerates forwardingFactor times the delay, so it slows only for a
// queue that the sender of its chain does not see. Two pacers in series would each waste some of the same capacity.
type hop struct {
	address     string
	isForwarded bool
}

const forwardingFactor = 2

func (r *Regulator) listPeers(addresses []string, isForwarded bool) (peers []*resource) {
	for _, address := range addresses {
		if r != nil && address != "" && address != r.disk.address {
			peers = append(peers, r.getPeer(hop{address, isForwarded}))
		}
	}
	return peers
}

func (r *Regulator) getPeer(next hop) *resource {
	peer, isKnown := r.peers.Load(next)
	if !isKnown {
		address, objective := next.address, r.objective
		if next.isForwarded {
			objective *= forwardingFactor
		}
		peer, _ = r.peers.LoadOrStore(next, r.newResource(address, describeLink(address), objective, func() (probeResult, error) {
			ctx, cancel := context.WithTimeout(r.lifetime, probeTimeout)
			defer cancel()
			result, err := probePeer.Call(ctx, r.endpoint, address, struct{}{})
			if transport.HasCode(err, transport.CodeUnavailable) {
				err = nil // Release 0.6.0 lacks the method, and its answer still measures the link.
			}
			return result, err
		}))
	}
	return peer.(*resource)
}

// WaitForDisk precedes byteCount of bulk work on this process's disk. It returns after maxDelay at the latest, or when ctx ends.
func (r *Regulator) WaitForDisk(ctx context.Context, byteCount int, maxDelay time.Duration) {
	if r != nil {
		r.disk.waitForTurn(ctx, byteCount, maxDelay)
	}
}

// IsSending reports whether this process has just produced a part of a file for a peer.
func (r *Regulator) IsSending() bool {
	return r != nil && time.Now().UnixNano() < r.sendingUntil.Load()
}

func (r *Regulator) recordSending() {
	if r != nil {
		r.sendingUntil.Store(time.Now().Add(sendingTimeout).UnixNano())
	}
}

// PauseWork asks the processes at addresses to pause the bulk work that they run or receive, for at most maxPause. It does not block.
func (r *Regulator) PauseWork(addresses []string, duration time.Duration) {
	for _, address := range addresses {
		go func() {
			ctx, cancel := context.WithTimeout(r.lifetime, duration)
			defer cancel()
			_, _ = pausePeer.Call(ctx, r.endpoint, address, duration) // A pause is only an optimization.
		}()
	}
}

func (r *Regulator) servePause(_ context.Context, duration time.Duration) (struct{}, error) {
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	r.disk.pacer.Pause(time.Now(), min(duration, maxPause))
	return struct{}{}, nil
}
