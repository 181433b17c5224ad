package clustertest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/slotkv/slotkv/internal/cli"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The overlay adds these files to package process and to this one.
const (
	processHooksSource = `package process

var (
	SimulationStart     func(Spec) (Handle, error)
	SimulationIsRunning func(Handle) bool
)
`
	installationSource = `package clustertest

import "github.com/slotkv/slotkv/internal/operator/process"

func init() { startHook, isRunningHook = &process.SimulationStart, &process.SimulationIsRunning }
`
)

var (
	startHook     *func(process.Spec) (process.Handle, error)
	isRunningHook *func(process.Handle) bool
)

// SimulateTests is the TestMain of a package whose tests run on virtual time. Each node, controller and command
// is then a simulator.Program, which runs the same code as the executable. See simulator.RunTests.
func SimulateTests(m *testing.M, patchSource ...func(mutationtest.Overlay) error) {
	if simulator.IsActive() {
		*startHook = startSimulatedProcess
		*isRunningHook = func(handle process.Handle) bool { return simulator.GetWorld().FindProgram(handle.PID) != nil }
	}
	simulator.RunTests(m, append(patchSource, replaceChildProcesses)...)
}

func replaceChildProcesses(o mutationtest.Overlay) error {
	o[simulator.GetSourcePath("operator/process/simulation_overlay.go")] = processHooksSource
	o[simulator.GetSourcePath("testutil/clustertest/simulation_overlay.go")] = installationSource
	path := simulator.GetSourcePath("operator/process/process.go")
	return errors.Join(
		o.Prepend(path, "return SimulationStart(spec)", "Start"),
		o.Prepend(path, "return SimulationIsRunning(h)", "IsRunning"),
	)
}

func startSimulatedProcess(spec process.Spec) (process.Handle, error) {
	if executable, _ := os.Executable(); spec.Args[0] != executable {
		return process.Handle{}, errors.New("a simulated test cannot start " + spec.Args[0] + "; see simulator.UseRealTime")
	}
	program := simulator.GetWorld().StartProgram(spec.Environment, func() int {
		// A descriptor of the parent would be closed when that exits.
		log, err := os.OpenFile(spec.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			panic(err)
		}
		return cli.ExecuteUntilSignal(spec.Args[1:], log, log)
	})
	if host := hostsByLogPath[spec.LogPath]; host != nil {
		host.AddProgram(program)
	}
	return process.Handle{PID: program.PID}, nil
}

// runSimulatedCommand sends SIGTERM at the end of ctx, and SIGKILL after a further WaitTimeout.
func runSimulatedCommand(ctx context.Context, args []string) CommandResult {
	var stdout, stderr bytes.Buffer
	program := simulator.GetWorld().StartProgram(nil, func() int { return cli.ExecuteUntilSignal(args, &stdout, &stderr) })
	defer context.AfterFunc(ctx, func() {
		program.SendSignal(syscall.SIGTERM)
		time.Sleep(WaitTimeout)
		program.SendSignal(syscall.SIGKILL)
	})()
	<-program.Exited
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: program.ExitCode}
}
