package restart

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// initProcessName marks the descendants of RunInitProcess.
const initProcessName = "SLOTKV_HAS_INIT_PROCESS"

// HasInitProcess reports whether RunInitProcess sends each signal to this process and to all its predecessors and successors.
func HasInitProcess() bool { return os.Getenv(initProcessName) != "" }

// RunInitProcess is for the first process of a PID namespace, whose exit would kill a successor. It runs the command line again
// in a new process group, forwards SIGHUP, SIGUSR2 and the end of ctx to that group, and returns once the group is empty.
func RunInitProcess(ctx context.Context) error {
	signals, exits := make(chan os.Signal, 2), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGUSR2)
	signal.Notify(exits, syscall.SIGCHLD)
	cmd := exec.CommandContext(context.WithoutCancel(ctx), os.Args[0], os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), initProcessName+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	var failure error
	// Kill fails only for an empty group, which ends the loop.
	for group, done := -cmd.Process.Pid, ctx.Done(); unix.Kill(group, 0) == nil; {
		select {
		case <-done:
			_, done = unix.Kill(group, unix.SIGTERM), nil
		case received := <-signals:
			_ = unix.Kill(group, received.(syscall.Signal))
		case <-exits:
			failure = errors.Join(failure, reapChildren(group))
			_ = reapChildren(-1) // The failure of another orphan of the namespace is not that of the group.
		}
	}
	return failure
}

// reapChildren removes the zombies that pid selects, as in wait4. It fails if one of them has failed.
func reapChildren(pid int) (failure error) {
	for {
		var status unix.WaitStatus
		if child, _ := unix.Wait4(pid, &status, unix.WNOHANG, nil); child <= 0 { // Its only error means that no child is left.
			return failure
		} else if status.Signaled() {
			failure = fmt.Errorf("process %d was ended by the signal %q", child, status.Signal())
		} else if status.ExitStatus() != 0 {
			failure = fmt.Errorf("process %d has exited with status %d", child, status.ExitStatus())
		}
	}
}
