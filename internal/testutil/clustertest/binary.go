package clustertest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// binaryVariable names an executable that tests use instead of building one.
const binaryVariable = "SLOTKV_TEST_BINARY"

// GetModuleDirectory returns the root of the source tree.
func GetModuleDirectory() string {
	return simulator.GetSourcePath("..")
}

// buildBinary builds into a path that all test packages of a source tree share,
// so that only the first one links.
var buildBinary = sync.OnceValues(func() (string, error) {
	if simulator.IsActive() {
		return os.Executable()
	}
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	treeHash := sha256.Sum256([]byte(GetModuleDirectory()))
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("slotkv-test-%d-%x", os.Getuid(), treeHash[:6]))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(directory, "build.lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(directory, "slotkv")
	build := exec.Command("go", "build", "-buildvcs=false", "-tags", "failpoints", "-o", path, "./cmd/slotkv")
	build.Dir = GetModuleDirectory()
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// GetBinary returns the path of a slotkv executable built with the failpoints tag.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// BuildRelease builds the executable of a commit of this repository.
func BuildRelease(t testing.TB, commit string) string {
	require.NoError(t, exec.Command("git", "-C", GetModuleDirectory(), "cat-file", "-e", commit).Run(),
		"commit %s is not in this checkout; run git fetch --unshallow", commit)
	directory := t.TempDir()
	build := exec.Command("sh", "-ec", `git archive "$0" | tar -x -C "$1"; cd "$1"; go build -trimpath -o slotkv ./cmd/slotkv`, commit, directory)
	build.Dir = GetModuleDirectory()
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "slotkv")
}

// CommandResult is the outcome of one run of the executable.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs the executable with args and waits for it to exit.
func RunCommand(t testing.TB, args ...string) CommandResult {
	t.Helper()
	binary := GetBinary(t)
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if simulator.IsActive() {
		result := runSimulatedCommand(ctx, args)
		require.NoError(t, ctx.Err(), "slotkv %v did not exit\n%s%s", args, result.Stdout, result.Stderr)
		return result
	}
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = WaitTimeout
	err := command.Run()
	require.NoError(t, ctx.Err(), "slotkv %v did not exit\n%s%s", args, &stdout, &stderr)
	require.NotNil(t, command.ProcessState, "start slotkv: %v", err)
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RequireSuccess runs the executable, requires exit code 0 and returns stdout.
func RequireSuccess(t testing.TB, args ...string) string {
	t.Helper()
	result := RunCommand(t, args...)
	require.Zero(t, result.ExitCode, "slotkv %v\n%s%s", args, result.Stdout, result.Stderr)
	return result.Stdout
}

// RequireFailure runs the executable and requires a non-zero exit code with expectedMessage on stderr.
func RequireFailure(t testing.TB, expectedMessage string, args ...string) {
	t.Helper()
	result := RunCommand(t, args...)
	require.NotZero(t, result.ExitCode, "slotkv %v\n%s%s", args, result.Stdout, result.Stderr)
	require.Contains(t, result.Stderr, expectedMessage)
	require.NotContains(t, result.Stderr, "panic:")
}
