package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	defaultCheckpointBytes = 1 << 30
	// shutdownTimeout bounds the leadership transfer in Close.
	shutdownTimeout = 500 * time.Millisecond
)

// Replica is one member of a Raft group. It is safe for concurrent use.
//
// It gives a core.Node, which makes all decisions, its sockets, files and timers. There is no event
// loop. Whichever goroutine has an input takes the mutex, steps the node, and writes the resulting
// messages to the sockets itself. Work that can block has goroutines of its own: fdatasync, Apply,
// dialing, writes to a full socket, snapshots, recovery, fencing and maintenance.
type Replica struct {
	config Config
	logger *slog.Logger
	log    *raftlog.Log
	// lifetime ends at Close or at a fatal error.
	lifetime   context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	handlers   transport.Registrations
	closeOnce  sync.Once
	// finalFirstIndex is Status.FirstIndex once the log is closed, and 0 before. mutex guards it.
	finalFirstIndex uint64

	appendSignal, leaderSignal signal
	taskSignals                [core.TaskCount]signal
	// applyMutex is held during each call of the state machine. Its holder counts as the apply goroutine.
	applyMutex sync.Mutex
	// tasks run on the apply goroutine.
	tasks      chan func()
	logRecords chan slog.Record
	// firstCheckDone is closed when the node accepts connections.
	firstCheckDone chan struct{}

	// unretainedIndex is the argument of StopRetainingForInactiveFollowers.
	unretainedIndex atomic.Uint64
	// catchUpBytes limits the log that is retained for a follower that catches up.
	catchUpBytes atomic.Int64
	// networkBytes totals the traffic of the message streams, as of their last TakeSegmentCounts.
	networkBytes atomic.Int64
	// recoveryAttempt numbers the attempts of runRecovery. failedRecoveryAttempt is the last one without progress.
	recoveryAttempt, failedRecoveryAttempt atomic.Uint64
	// acceptedSnapshotCount counts the incoming snapshots, and installedIndex is that of admissionAnswer.
	acceptedSnapshotCount atomic.Int32
	installedIndex        atomic.Uint64
	// spoolSenders is a set of *spoolSender.
	spoolSenders sync.Map

	isOwnDiskFull    atomic.Bool
	isDamaged        atomic.Bool
	view             atomic.Pointer[core.View]
	observerMutex    sync.Mutex
	observedView     core.View
	resumptionCounts resumptionCountTable

	// mutex guards the fields below, and is never held during I/O. After stepping node, release it
	// with finishStep.
	mutex  sync.Mutex
	node   *core.Node
	timers [core.TimerCount]stepTimer
	// unflushed is written to when the mutex is released.
	unflushed []*connection
	// changed is closed and replaced when the leader, the membership or a transfer changes.
	changed        chan struct{}
	appendFinished sync.Cond
	syncCount      uint64
	syncTime       time.Duration

	leadership, leaderTermContext      context.Context
	cancelLeadership, cancelLeaderTerm context.CancelFunc
	// cancelRestore closes the stream of the last accepted snapshot. It is nil before the first.
	cancelRestore context.CancelFunc
}

// signal wakes one goroutine; raising it twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open recovers the replica in config.Directory and returns without waiting for its peers.
// StateMachine methods may be called before it returns.
func Open(config Config) (*Replica, error) {
	if err := completeConfig(&config); err != nil {
		return nil, err
	}
	r := &Replica{
		config: config, logger: config.Logger.With("group", config.Group),
		appendSignal: newSignal(), leaderSignal: newSignal(), tasks: make(chan func()),
		logRecords: make(chan slog.Record, maxQueuedLogRecords), firstCheckDone: make(chan struct{}), changed: make(chan struct{}),
	}
	for task := range r.taskSignals {
		r.taskSignals[task] = newSignal()
	}
	r.appendFinished.L = &r.mutex
	r.view.Store(&core.View{})
	stored, err := r.openLog()
	if err != nil {
		return nil, fmt.Errorf("open the Raft log of group %s: %w", config.Group, err)
	}
	if err := config.FS.RemoveAll(getSpoolDirectory(config.Directory)); err != nil {
		r.logger.Warn("cannot delete the spool of the previous run", "error", err)
	}
	r.loadResumptionCounts()
	r.lifetime, r.cancel = context.WithCancelCause(context.Background())
	var start *core.Transition
	openedAt := time.Now()
	r.node, start = core.NewNode(core.Config{
		Group: config.Group, Address: config.Endpoint.GetAddress(), Peers: config.Peers, MayBootstrap: config.MayBootstrap,
		AnnouncesCommits: config.AnnouncesCommits, Log: r.log, Host: host{r}, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Incarnation: stored.ChooseIncarnation(r.log, rand.Uint64()|1), MinVersion: clusterversion.MinPeer,
		ReadClock: config.ReadClock, ReadUptime: func() time.Duration { return time.Since(openedAt) },
		MeasureUsage: r.newUsageMeter(),

		GetResumptionCount: r.resumptionCounts.getCount,
	}, stored)
	if config.IsUnverified {
		r.node.SetUnverified(true)
	}
	if err := r.finishTransition(start); err != nil {
		r.stop(err)
		return nil, errors.Join(err, r.log.Close())
	}
	r.handlers = r.registerHandlers()
	for _, run := range []func(){r.runAppender, r.runApplier, r.runLogWriter, r.runLeaderObserver, r.runRecovery, r.runFencing, r.runMaintenance, r.runVersionProbe} {
		r.goroutines.Go(run)
	}
	return r, nil
}

func completeConfig(config *Config) error {
	if config.Directory == "" || config.Group == "" || config.Endpoint == nil || config.StateMachine == nil {
		return errors.New("a replica needs Directory, Group, Endpoint and StateMachine")
	}
	if config.MayBootstrap {
		if err := core.ValidateAddresses(config.Peers); err != nil {
			return err
		}
		if !slices.Contains(config.Peers, config.Endpoint.GetAddress()) {
			return fmt.Errorf("the peers %v do not include this replica's address %s", config.Peers, config.Endpoint.GetAddress())
		}
	}
	config.Peers = slices.Clone(config.Peers)
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.OnFatal == nil {
		config.OnFatal = func(err error) { panic(err) }
	}
	if config.ListRegistries == nil {
		config.ListRegistries = func() []string { return nil }
	}
	if config.ReadClock == nil {
		config.ReadClock = func() int64 { return time.Now().UnixMilli() }
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.TickFactor = max(config.TickFactor, 1)
	if config.CheckpointBytes <= 0 {
		config.CheckpointBytes = defaultCheckpointBytes
	}
	return nil
}

func (r *Replica) registerHandlers() transport.Registrations {
	endpoint, group := r.config.Endpoint, r.config.Group
	return transport.Registrations{
		endpoint.HandleMessageStream(formatName(group, messageStream), r.acceptConnection),
		endpoint.HandleStream(formatName(group, snapshotStream), r.acceptSnapshot),
		endpoint.HandleStream(formatName(group, spoolStream), r.acceptSpool),
		getAdmissionMethod(group).Handle(endpoint, r.serveAdmission),
		getProbeMethod(group).Handle(endpoint, r.serveProbe),
		getRelayProbeMethod(group).Handle(endpoint, r.serveRelayProbe),
		getWitnessMethod(group).Handle(endpoint, r.serveWitnessRequest),
		getJoinMethod(group).Handle(endpoint, r.serveJoin),
		GetForceRecoveryMethod(group).Handle(endpoint, r.serveForceRecovery),
	}
}

func formatName(group, operation string) string { return "raft/" + group + "/" + operation }

// Close hands over leadership if it can, and stops the replica. The state machine is not called
// after it returns. It must not be called from a StateMachine method or a proposal's callback.
func (r *Replica) Close() error {
	r.handOverLeadership()
	return r.Abort()
}

// Abort is Close without the leadership transfer. To the peers it looks like a crash.
func (r *Replica) Abort() (err error) {
	r.closeOnce.Do(func() {
		r.stop(ErrClosed)
		r.handlers.Remove()
		r.mutex.Lock()
		r.finalFirstIndex = r.node.GetStatus().FirstIndex // A closed log looks empty, although the next start replays it.
		r.mutex.Unlock()
		r.resumptionCounts.writeMutex.Lock() // A handler may still be writing to the directory.
		err = r.log.Close()
		r.resumptionCounts.writeMutex.Unlock()
		r.goroutines.Wait()
		r.applyMutex.Lock() // A handler may still be applying.
		defer r.applyMutex.Unlock()
	})
	return err
}

// Stop ends all commits and confirmations at once, without waiting for the goroutines. Close or Abort must follow.
func (r *Replica) Stop() { r.stop(ErrClosed) }

func (r *Replica) handOverLeadership() {
	ctx, cancel := context.WithTimeout(r.lifetime, shutdownTimeout)
	defer cancel()
	if r.transferLeadership(ctx, core.TransferRequest{Cause: core.CauseShutdown}) == nil {
		// The next leader commits the entries in flight, so their outcome need not be unknown.
		_ = r.waitUntil(ctx, func() (bool, error) { return !r.node.HasOpenProposals(), nil })
	}
}

// stop ends the replica's lifetime, and reports whether this call did.
func (r *Replica) stop(cause error) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lifetime.Err() != nil {
		return false
	}
	r.cancel(cause)
	r.node.Close(cause.Error())
	return true
}

// stopFatally stops the replica after an error that a restart repairs.
func (r *Replica) stopFatally(err error) {
	if r.stop(err) {
		r.logger.Error("the replica has stopped", "error", err)
		go r.config.OnFatal(err)
	}
}

// waitUntil calls check under the mutex after every change and at least once a tick, until it
// reports completion or an error. check may step the node.
func (r *Replica) waitUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	ticker := time.NewTicker(core.TickInterval / 4)
	defer ticker.Stop()
	for {
		r.mutex.Lock()
		isDone, err := check()
		changed := r.changed
		r.finishStep()
		if isDone || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.lifetime.Done():
			return context.Cause(r.lifetime)
		}
	}
}

// awaitSignal returns false when the replica stops.
func (r *Replica) awaitSignal(s signal) bool {
	select {
	case <-s:
		return r.lifetime.Err() == nil
	case <-r.lifetime.Done():
		return false
	}
}

// Destroy deletes the files of a closed replica, which was opened with directory and endpoint.
func Destroy(directory string, endpoint *transport.Endpoint) error {
	return errors.Join(os.RemoveAll(directory), os.RemoveAll(getDamagedDirectory(directory)), os.RemoveAll(getSpoolDirectory(directory)),
		raftlog.RemoveDurabilityMarker(directory, endpoint.GetIdentity()))
}

// RemoveDurabilityMarkers deletes the tmpfs durability markers of all replicas in or below rootDirectory, as a reboot
// does. After that each of them needs its peers to prove that its disk is current.
func RemoveDurabilityMarkers(rootDirectory string) error {
	return raftlog.RemoveDurabilityMarkers(rootDirectory)
}
