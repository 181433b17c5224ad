package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const stopTimeout = 15 * time.Second

// Cluster operates the processes recorded in a directory.
type Cluster struct {
	*Manifest
	Directory string
	// Credentials are those with which WaitUntilReady probes the nodes.
	Credentials auth.ClientCredentials

	// The remaining fields apply to processes started later; see process.Spec.

	// Binary is the slotkv executable. It defaults to the running one.
	Binary      string
	Environment []string
	CPUs        string
	IsDetached  bool
}

// Exists reports whether directory holds a cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestFileName))
	return err == nil
}

// Create records a new cluster in directory, which must be empty or absent.
// If a port is in use, it creates nothing.
func Create(directory string, manifest *Manifest) (*Cluster, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty and holds no %s", directory, manifestFileName)
	}
	if err := checkPortsAreFree(manifest.Processes); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if err := writeManifest(directory, manifest); err != nil {
		return nil, err
	}
	return Open(directory)
}

// Open returns the cluster recorded in directory.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return &Cluster{Manifest: manifest, Directory: directory, Binary: binary}, nil
}

// SaveManifest records changes to the manifest for later invocations.
func (c *Cluster) SaveManifest() error { return writeManifest(c.Directory, c.Manifest) }

// GetDataDirectory returns the --dir of p.
func (c *Cluster) GetDataDirectory(p *Process) string { return filepath.Join(c.Directory, p.Name) }

// GetLogPath returns the file that collects the output of all runs of p.
func (c *Cluster) GetLogPath(p *Process) string { return c.GetDataDirectory(p) + ".log" }

// GetArgs returns the arguments with which p is started.
func (c *Cluster) GetArgs(p *Process) []string { return c.buildArgs(p, c.GetDataDirectory(p)) }

func (c *Cluster) getPIDPath(p *Process) string { return c.GetDataDirectory(p) + ".pid" }

// GetHandle returns the latest run of p.
func (c *Cluster) GetHandle(p *Process) process.Handle { return process.ReadPIDFile(c.getPIDPath(p)) }

// IsRunning reports whether p is running or paused.
func (c *Cluster) IsRunning(p *Process) bool { return c.GetHandle(p).IsRunning() }

// ListRunning returns the processes that are running or paused.
func (c *Cluster) ListRunning() []*Process { return c.selectProcesses(c.IsRunning) }

// ListStopped returns the processes that are not running.
func (c *Cluster) ListStopped() []*Process {
	return c.selectProcesses(func(p *Process) bool { return !c.IsRunning(p) })
}

// WaitForKilled waits for the exit of processes that another program has just killed.
func (c *Cluster) WaitForKilled() {
	for _, handle := range c.listHandles(c.Processes) {
		handle.WaitIfExiting()
	}
}

// Start starts all of processes or none, and does not wait for them to serve.
func (c *Cluster) Start(processes ...*Process) error {
	// The lock keeps a concurrent invocation from overwriting the pid file of a live process.
	lock := flock.New(filepath.Join(c.Directory, "cluster.lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock directory %s: %w", c.Directory, err)
	}
	defer lock.Close()
	if index := slices.IndexFunc(processes, c.IsRunning); index >= 0 {
		return fmt.Errorf("%s is already running with pid %d", processes[index].Name, c.GetHandle(processes[index]).PID)
	}
	if err := checkPortsAreFree(processes); err != nil {
		return err
	}
	var handles []process.Handle
	for _, p := range processes {
		// The password in the environment is the operator's. A router would log in with it as the default user.
		environment := []string{auth.PasswordVariable + "=", process.PIDFileVariable + "=" + c.getPIDPath(p)}
		handle, err := process.Start(process.Spec{
			Args:        append([]string{c.Binary}, c.GetArgs(p)...),
			Environment: slices.Concat(environment, c.Environment, p.Environment),
			LogPath:     c.GetLogPath(p),
			CPUs:        c.CPUs,
			IsDetached:  c.IsDetached,
		})
		if err == nil {
			handles = append(handles, handle)
			err = handle.WritePIDFile(c.getPIDPath(p))
		}
		if err != nil {
			return errors.Join(fmt.Errorf("start %s: %w", p.Name, err), process.Kill(handles...))
		}
	}
	return nil
}

// Stop shuts processes down with SIGTERM and waits until they have exited. Routers go first, to finish their requests.
func (c *Cluster) Stop(processes ...*Process) error {
	routers := (&Manifest{Processes: processes}).ListRouters()
	return errors.Join(
		process.Stop(stopTimeout, c.listHandles(routers)...),
		process.Stop(stopTimeout, c.listHandles(ExcludeProcesses(processes, routers...))...),
	)
}

// StopAll stops every process.
func (c *Cluster) StopAll() error {
	last := selectLastToStop(c.ListControllers())
	return errors.Join(c.Stop(ExcludeProcesses(c.Processes, last...)...), c.Stop(last...))
}

// selectLastToStop returns the controllers of a whole cluster, which record the stops of its nodes as planned. A machine's only
// controller must not wait, because it would lose the stop tokens that it gives those nodes.
func selectLastToStop(controllers []*Process) []*Process {
	if len(controllers) == 1 {
		return nil
	}
	return controllers
}

// Kill sends SIGKILL and waits until the processes have exited.
func (c *Cluster) Kill(processes ...*Process) error {
	return process.Kill(c.listHandles(processes)...)
}

// Pause sends SIGSTOP, and returns once the processes have stopped.
func (c *Cluster) Pause(processes ...*Process) { process.Pause(c.listHandles(processes)...) }

// Resume sends SIGCONT.
func (c *Cluster) Resume(processes ...*Process) {
	for _, handle := range c.listHandles(processes) {
		handle.Signal(syscall.SIGCONT)
	}
}

func (c *Cluster) listHandles(processes []*Process) (handles []process.Handle) {
	for _, p := range processes {
		handles = append(handles, c.GetHandle(p))
	}
	return handles
}

// crashPattern matches the start of the Go runtime's crash report, with the lines that follow.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){0,40}`)

// FindCrash returns the first panic or data race in the log of p, or "".
func (c *Cluster) FindCrash(p *Process) string {
	// A process that was never started has no log and no crash.
	log, _ := os.ReadFile(c.GetLogPath(p))
	return string(crashPattern.Find(log))
}
