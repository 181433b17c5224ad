// Package simulator runs several unmodified server processes inside one, as a deterministic function of a seed.
//
// Build compiles a test binary against a patched runtime: one thread, no preemption, seeded choices of the
// next goroutine, of select cases and of map order, and a clock that jumps when all goroutines wait. A
// goroutine is thus switched only where it blocks, and code outside the simulated processes needs no lock.
// See journal/cluster-simulation.md.
package simulator

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runtimeHooks connects this package to the patched standard library.
type runtimeHooks struct {
	setSeed    func(uint64)
	getProcess func() uint32
	setProcess func(uint32)
	setStopped func(process uint32, isStopped bool)
	newPair    func(local, remote *net.TCPAddr) (ends [2]*net.TCPConn, descriptors [2]int, err error)
	markEnded  func(process uint32)

	setDescheduled      func(process uint32, isDescheduled bool)
	getRunnableDuration func(process uint32) time.Duration
	setCoreCount        func(process uint32, count int)
	openStatistics      *func(path string) *os.File
	getCPUTime          *func() (nanoseconds int64)
	spendOnCommand      *func()
	spendOnApply        *func(operationCount, byteCount int)
	spendOnScript       *func(stepCount int)

	pause  *func(pc uintptr)
	exit   *func(code int)
	dial   *func(ctx context.Context, address string) (net.Conn, error)
	listen *func(address string) (net.Listener, error)
	getenv *func(name string) (value string, isSet bool)
	kill   *func(pid int, signal syscall.Signal) error
	exec   *func()
	notify *func(handler chan<- os.Signal, signals []os.Signal)

	trackDescriptor *func(descriptor int, isOpen bool)
	maxBytes        *uintptr
}

// hooks is nil except in a binary of Build.
var hooks *runtimeHooks

// IsActive reports whether this is a binary of Build.
func IsActive() bool { return hooks != nil }

// LimitResources ends a simulation that loops, and leaves the processors to tests that run in real time.
func LimitResources(maxCPUSeconds uint64, maxBytes uintptr) {
	const niceness = 19
	_ = syscall.Setrlimit(syscall.RLIMIT_CPU, &syscall.Rlimit{Cur: maxCPUSeconds, Max: maxCPUSeconds}) // It fails only above a lower limit.
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, niceness)                                         // It needs no privilege.
	*hooks.maxBytes = maxBytes
}

var world *World

// GetWorld returns the result of NewWorld, which RunTests calls for each test.
func GetWorld() *World { return world }

// World holds the machines of a simulation. A binary has one.
type World struct {
	Network
	Pauses
	// External is the machine of all goroutines outside the simulated processes, such as clients.
	External *Machine

	startedAt        time.Time
	processes        []*Process
	programs         []*Program
	descriptorOwners map[int]*Process
	realFiles        vfs.FS
}

// Machine runs one process at a time.
type Machine struct {
	// Name is also the directory of its files, relative to the working directory.
	Name string
	Disk
	// Process is the current or last process.
	Process *Process

	world *World
	// host is nil if the machine has unlimited processors and an unlimited link.
	host *Host
	// program is nil unless StartProgram has created the machine.
	program *Program
}

// Process is a set of goroutines: the first, and all that they start.
type Process struct {
	Machine *Machine
	// Ended is closed when the process has exited or was killed.
	Ended chan struct{}
	// Err is the result of the main function or of os.Exit. It is nil after a kill.
	Err error

	id uint32
	// hasEnded is HasEnded without a pause point.
	hasEnded bool
	times    processTimes
}

// ExitError is the Err of a process that has called os.Exit.
type ExitError int

func (e ExitError) Error() string { return fmt.Sprintf("exit status %d", int(e)) }

// NewWorld seeds all randomness, including that of math/rand/v2 and crypto/rand, and takes over the network and the disk.
func NewWorld(seed uint64) *World {
	hooks.setSeed(seed)
	hooks.setSeed(rand.Uint64())
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)

	w := &World{startedAt: time.Now(), descriptorOwners: map[int]*Process{}, realFiles: vfs.Default}
	w.Network = Network{world: w, listeners: map[string]*listener{}, blockedTexts: map[*Machine][]string{}, cutCounts: map[[2]*Machine]int{}}
	w.Pauses = Pauses{points: map[uintptr]*PausePoint{}}
	w.External = w.NewMachine("external")
	w.External.Process = &Process{Machine: w.External}
	w.processes = []*Process{w.External.Process}
	*hooks.pause, *hooks.dial, *hooks.listen = w.visitPoint, w.dial, w.listen
	*hooks.exit = func(code int) {
		if program := w.getProgram(); program != nil {
			program.exit(code)
		} else if process := w.GetProcess(); process.id != 0 {
			process.end(ExitError(code))
		}
	}
	*hooks.getenv, *hooks.kill, *hooks.exec, *hooks.notify = w.lookUpVariable, w.sendSignal, w.restartProgram, w.registerHandler
	*hooks.trackDescriptor, *hooks.openStatistics, *hooks.getCPUTime = w.trackDescriptor, w.openStatistics, w.getCPUTime
	*hooks.spendOnCommand, *hooks.spendOnApply, *hooks.spendOnScript = w.spendOnCommand, w.spendOnApply, w.spendOnScript
	world, vfs.Default = w, fileSystem{vfs.Default, w}
	return w
}

// Logf writes a line with the virtual time to the standard output.
func (w *World) Logf(format string, arguments ...any) {
	fmt.Printf("%10.6f %s\n", time.Since(w.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// GetProcess returns the process of the calling goroutine.
func (w *World) GetProcess() *Process { return w.processes[hooks.getProcess()] }

// RunExternally starts a goroutine that belongs to no simulated process.
func (w *World) RunExternally(run func()) {
	own := hooks.getProcess()
	hooks.setProcess(0)
	go run()
	hooks.setProcess(own)
}

// NewMachine returns a machine without a process.
func (w *World) NewMachine(name string) *Machine {
	return &Machine{Name: name, world: w, Disk: Disk{FreeBytes: diskBytes, files: w.realFiles}}
}

// Start runs main as the machine's new process. The previous one must have ended.
func (m *Machine) Start(main func() error) *Process {
	if m.Process != nil {
		m.Process.releaseResources()
	}
	p := &Process{Machine: m, Ended: make(chan struct{}), id: uint32(len(m.world.processes))}
	m.Process, m.world.processes = p, append(m.world.processes, p)
	if m.host != nil {
		m.host.publishCoreCount()
	}
	go func() {
		hooks.setProcess(p.id)
		p.end(main())
	}()
	return p
}

// HasEnded reports whether Ended is closed.
func (p *Process) HasEnded() bool {
	select {
	case <-p.Ended:
		return true
	default:
		return false
	}
}

// Kill is SIGKILL: no goroutine of the process takes another step, and its peers see their connections reset.
func (p *Process) Kill() { p.end(nil) }

// SetStopped is SIGSTOP or SIGCONT.
func (p *Process) SetStopped(isStopped bool) { hooks.setStopped(p.id, isStopped || p.HasEnded()) }

func (p *Process) end(err error) {
	own := hooks.getProcess()
	hooks.setProcess(0)
	if !p.HasEnded() {
		p.Err = err
		p.halt()
		p.releaseResources()
	}
	hooks.setProcess(own)
}

func (p *Process) halt() {
	hooks.setStopped(p.id, true)
	hooks.markEnded(p.id)
	p.hasEnded = true
	close(p.Ended)
}

// releaseResources closes the descriptors of p. What a program has sent still arrives, and what another process has sent is lost.
func (p *Process) releaseResources() {
	if p.Machine.program == nil {
		p.Machine.world.resetEndedConnections(p.Machine)
	}
	p.Machine.world.closeDescriptors(p)
}

// ChooseDuration returns a duration whose logarithm is uniformly distributed.
func ChooseDuration(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), rand.Float64()))
}

// Choose returns a random one of options.
func Choose[T any](options ...T) T { return options[rand.IntN(len(options))] }

// WithProbability returns true with the given probability.
func WithProbability(probability float64) bool { return rand.Float64() < probability }
