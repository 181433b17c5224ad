// Package process starts child processes and finds them again through pid files.
package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	exitPollInterval = 2 * time.Millisecond
	killTimeout      = 30 * time.Second
	pauseTimeout     = 5 * time.Second
	logTailBytes     = 64 << 10
	startFileSuffix  = ".start"
)

// Handle identifies a process. The start time distinguishes it from a later
// process with the same pid. The zero value is a process that is not running.
type Handle struct {
	PID       int
	startTime uint64
}

// Spec describes a process to start.
type Spec struct {
	Args []string
	// Environment is added to that of the caller.
	Environment []string
	// LogPath receives stdout and stderr, appended.
	LogPath string
	// CPUs is a taskset list such as "0-5", or empty to inherit the affinity.
	CPUs string
	// IsDetached lets the process outlive the caller. Otherwise the kernel kills it when the caller exits.
	IsDetached bool
}

// Start starts a process in its own session, so that it receives no terminal signal.
func Start(spec Spec) (Handle, error) {
	log, err := os.OpenFile(spec.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return Handle{}, err
	}
	defer log.Close()
	args := PinArgs(spec.CPUs, spec.Args)
	command := exec.Command(args[0], args[1:]...)
	command.Env = append(os.Environ(), spec.Environment...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !spec.IsDetached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	result := make(chan error)
	getForkQueue() <- func() { result <- command.Start() }
	if err := <-result; err != nil {
		return Handle{}, err
	}
	// The entry in /proc exists until Wait reaps it.
	stat, err := readStat(command.Process.Pid)
	if err != nil {
		_ = command.Process.Kill()
	}
	go func() { _ = command.Wait() }()
	return Handle{PID: command.Process.Pid, startTime: stat.Starttime}, err
}

// PinArgs returns a command line that runs args on cpus, or args if cpus is empty.
func PinArgs(cpus string, args []string) []string {
	if cpus == "" {
		return args
	}
	return append([]string{"taskset", "-c", cpus}, args...)
}

// getForkQueue runs functions on a thread that never exits, because Pdeathsig
// fires when the forking thread exits, not the process.
var getForkQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for fork := range queue {
			fork()
		}
	}()
	return queue
})

func readStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

// FindHandle returns the handle of the running process pid.
func FindHandle(pid int) (Handle, error) {
	stat, err := readStat(pid)
	return Handle{PID: pid, startTime: stat.Starttime}, err
}

// PIDFileVariable tells a process which pid file records it.
const PIDFileVariable = "SLOTKV_PID_FILE"

// RecordSuccessor puts pid into the pid file of the caller, if it has one.
func RecordSuccessor(pid int) error {
	path := os.Getenv(PIDFileVariable)
	if path == "" {
		return nil
	}
	handle, err := FindHandle(pid)
	if err != nil {
		return err
	}
	return handle.WritePIDFile(path)
}

// ReadPIDFile returns the process recorded at path, or the zero Handle.
func ReadPIDFile(path string) (handle Handle) {
	// Release 0.1.0 kept both numbers in the pid file itself.
	for _, candidate := range []string{path, path + startFileSuffix} {
		content, _ := os.ReadFile(candidate)
		if _, err := fmt.Sscanf(string(content), "%d %d", &handle.PID, &handle.startTime); err == nil {
			return handle
		}
	}
	return Handle{}
}

// WritePIDFile records only the pid at path, as kill(1) expects, and the whole handle in a file beside it.
func (h Handle) WritePIDFile(path string) error {
	if err := os.WriteFile(path+startFileSuffix, fmt.Appendf(nil, "%d %d\n", h.PID, h.startTime), 0o644); err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendf(nil, "%d\n", h.PID), 0o644)
}

// IsRunning reports whether a thread of the process still exists. A zombie
// with other threads may still hold its ports and file locks.
func (h Handle) IsRunning() bool {
	if h.PID <= 0 {
		return false
	}
	stat, err := readStat(h.PID)
	return err == nil && stat.Starttime == h.startTime && (!hasExited(stat) || stat.NumThreads > 1)
}

// hasExited reports whether the main thread is a zombie or is being reaped.
func hasExited(stat procfs.ProcStat) bool { return stat.State == "Z" || stat.State == "X" }

// Signal sends signal if the process is running.
func (h Handle) Signal(signal syscall.Signal) {
	if h.IsRunning() {
		// The only possible error is that the process has exited since the check.
		_ = syscall.Kill(h.PID, signal)
	}
}

// WaitIfExiting waits until a process that has been killed or is exiting has released its ports and locks.
func (h Handle) WaitIfExiting() {
	const exitingFlag = 0x4 // PF_EXITING
	stat, err := readStat(h.PID)
	if err != nil || stat.Starttime != h.startTime {
		return
	}
	if hasExited(stat) || stat.Flags&exitingFlag != 0 || h.hasPendingKill() {
		waitForExit([]Handle{h}, killTimeout)
	}
}

func (h Handle) hasPendingKill() bool {
	// A process that has exited in the meantime has no status and no pending signal.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.PID))
	_, field, _ := strings.Cut(string(status), "ShdPnd:")
	var pendingSignals uint64
	_, _ = fmt.Sscanf(field, "%x", &pendingSignals)
	return pendingSignals&(1<<(syscall.SIGKILL-1)) != 0
}

// ReadPeakRSS returns the highest resident set size of the process in bytes.
func (h Handle) ReadPeakRSS() (int64, error) {
	proc, err := procfs.NewProc(h.PID)
	if err != nil {
		return 0, err
	}
	status, err := proc.NewStatus()
	return int64(status.VmHWM), err
}

// Kill sends SIGKILL to all handles and waits until they have exited.
func Kill(handles ...Handle) error {
	for _, handle := range handles {
		handle.Signal(syscall.SIGKILL)
	}
	if !waitForExit(handles, killTimeout) {
		return errors.New("a process is still running after SIGKILL")
	}
	return nil
}

// Pause sends SIGSTOP to all handles, and waits until they have stopped. The kernel leaves the signal to one thread,
// and the others run on until that has had a processor.
func Pause(handles ...Handle) {
	for _, handle := range handles {
		handle.Signal(syscall.SIGSTOP)
	}
	deadline := time.Now().Add(pauseTimeout)
	for _, handle := range handles {
		for handle.isUnpaused() && time.Now().Before(deadline) {
			time.Sleep(exitPollInterval)
		}
	}
}

// isUnpaused reports whether a thread of the process has neither stopped nor exited.
func (h Handle) isUnpaused() bool {
	if h.startTime == 0 {
		return false
	}
	threads, err := procfs.AllThreads(h.PID)
	return err == nil && h.IsRunning() && slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !hasExited(stat) && stat.State != "T"
	})
}

// Stop sends SIGTERM to all handles, and kills those that still run after timeout.
func Stop(timeout time.Duration, handles ...Handle) error {
	for _, handle := range handles {
		handle.Signal(syscall.SIGTERM)
		handle.Signal(syscall.SIGCONT)
	}
	waitForExit(handles, timeout)
	return Kill(handles...)
}

func waitForExit(handles []Handle, timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	for _, handle := range handles {
		for handle.IsRunning() {
			if time.Now().After(deadline) {
				return false
			}
			time.Sleep(exitPollInterval)
		}
	}
	return true
}

// ReadLogTail returns the last lineCount lines of the file at path.
func ReadLogTail(path string, lineCount int) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), logTailBytes))
	byteCount, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	lines := strings.Split(strings.TrimSpace(string(tail[:byteCount])), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
