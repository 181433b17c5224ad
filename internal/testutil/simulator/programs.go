package simulator

import (
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

// The hardware of programs resembles a fast disk and a local network.
const (
	programSyncLatency    = time.Millisecond
	programReadLatency    = 10 * time.Microsecond
	programBytesPerSecond = 500 << 20
	programNetworkLatency = 100 * time.Microsecond
	// firstPID is above Linux's largest, so that no real process has the pid of a program.
	firstPID = 1 << 23
)

// Program is a process that runs a command line, with a pid, an environment, signal handlers and descriptors of its own.
type Program struct {
	PID int
	// Exited is closed once ExitCode is valid. It is -1 after a signal.
	Exited   chan struct{}
	ExitCode int

	environment []string
	main        func() int
	machine     *Machine
	// handlers holds the channels that signal.Notify has registered for each signal.
	handlers map[os.Signal][]chan<- os.Signal
}

// StartProgram runs main on a new machine. environment holds NAME=value pairs that are added to those of the caller.
func (w *World) StartProgram(environment []string, main func() (exitCode int)) *Program {
	p := &Program{
		PID: firstPID + len(w.programs), Exited: make(chan struct{}), main: main, handlers: map[os.Signal][]chan<- os.Signal{},
		environment: environment, machine: w.newProgramMachine(),
	}
	if parent := w.getProgram(); parent != nil {
		p.environment = slices.Concat(parent.environment, environment)
	}
	p.machine.program, w.programs = p, append(w.programs, p)
	p.startProcess()
	return p
}

func (w *World) newProgramMachine() *Machine {
	m := w.NewMachine("")
	m.useProgramDisk()
	return m
}

func (d *Disk) useProgramDisk() {
	d.SyncLatency, d.ReadLatency, d.BytesPerSecond, d.preallocates = programSyncLatency, programReadLatency, programBytesPerSecond, true
}

func (p *Program) startProcess() {
	p.machine.Start(func() error {
		p.machine.files = faulthook.InstallHooks(p.machine.world.realFiles)
		p.exit(p.main())
		return nil
	})
}

// exit does not return if the program itself calls it.
func (p *Program) exit(code int) {
	if p.IsRunning() {
		p.ExitCode, p.main, p.handlers = code, nil, nil
		close(p.Exited)
		p.machine.Process.Kill()
	}
}

// SetSyncLatency replaces the mean duration of a sync.
func (p *Program) SetSyncLatency(latency time.Duration) { p.machine.SyncLatency = latency }

// IsRunning reports whether the program is running or stopped.
func (p *Program) IsRunning() bool { return p.main != nil }

// SendSignal runs the program's handlers of signal, or else its default action.
func (p *Program) SendSignal(signal syscall.Signal) {
	switch {
	case signal == syscall.SIGSTOP || signal == syscall.SIGCONT:
		p.machine.Process.SetStopped(signal == syscall.SIGSTOP)
	case signal == syscall.SIGKILL || len(p.handlers[signal]) == 0:
		p.exit(-1)
	}
	for _, handler := range p.handlers[signal] {
		select {
		case handler <- signal:
		default:
		}
	}
}

// GetDisk returns the disk of the program's machine.
func (p *Program) GetDisk() *Disk { return &p.machine.Disk }

// FindProgram returns the running program with pid, or nil.
func (w *World) FindProgram(pid int) *Program {
	if index := pid - firstPID; index >= 0 && index < len(w.programs) && w.programs[index].IsRunning() {
		return w.programs[index]
	}
	return nil
}

// getProgram returns the program of the calling goroutine, or nil.
func (w *World) getProgram() *Program { return w.GetProcess().Machine.program }

func (w *World) sendSignal(pid int, signal syscall.Signal) error {
	p := w.FindProgram(pid)
	if p == nil {
		return syscall.ESRCH
	} else if signal != 0 {
		p.SendSignal(signal)
	}
	return nil
}

// registerHandler is signal.Notify, or signal.Stop if signals is empty.
func (w *World) registerHandler(handler chan<- os.Signal, signals []os.Signal) {
	p := w.getProgram()
	if p == nil {
		return
	}
	for _, signal := range signals {
		p.handlers[signal] = append(p.handlers[signal], handler)
	}
	if len(signals) == 0 {
		for signal, handlers := range p.handlers {
			p.handlers[signal] = slices.DeleteFunc(handlers, func(other chan<- os.Signal) bool { return other == handler })
		}
	}
}

func (w *World) lookUpVariable(name string) (value string, isSet bool) {
	if p := w.getProgram(); p != nil {
		for _, pair := range slices.Backward(p.environment) {
			if pairName, value, _ := strings.Cut(pair, "="); pairName == name {
				return value, true
			}
		}
	}
	return "", false
}

// restartProgram is an exec of the same command line. Any other process exits with an error, and its supervisor restarts it.
func (w *World) restartProgram() {
	process := w.GetProcess()
	if p := process.Machine.program; p != nil {
		clear(p.handlers)
		hooks.setProcess(0)
		process.Kill()
		p.startProcess()
		hooks.setProcess(process.id)
	}
	process.end(ExitError(1))
}

func (w *World) trackDescriptor(descriptor int, isOpen bool) {
	if isOpen {
		w.descriptorOwners[descriptor] = w.GetProcess()
	} else {
		delete(w.descriptorOwners, descriptor)
	}
}

// closeDescriptors releases the files, locks and sockets of a process that has ended.
func (w *World) closeDescriptors(p *Process) {
	for _, descriptor := range slices.Sorted(maps.Keys(w.descriptorOwners)) {
		if w.descriptorOwners[descriptor] == p {
			_ = syscall.Close(descriptor) // The descriptor is released in any case.
		}
	}
}
