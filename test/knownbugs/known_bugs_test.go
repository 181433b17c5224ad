//go:build knownbugs

package knownbugs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	parallelAttemptCount  = 3
	exclusiveAttemptCount = 2
	scriptTimeout         = 5 * time.Minute
)

var isControl = flag.Bool("control", false, "run each script without its trigger, and expect it to pass")

type scriptResult int

const (
	resultSetupFailed scriptResult = iota
	resultPassed
	resultBug
)

// classifyResult needs the last line too, because Python and unshare also exit with 1 on their own errors.
func classifyResult(exitCode int, output string) scriptResult {
	switch lastLine := getLastLine(output); {
	case exitCode == 0 && lastLine == "PASSED":
		return resultPassed
	case exitCode == 1 && strings.HasPrefix(lastLine, "BUG: "):
		return resultBug
	}
	return resultSetupFailed
}

func getLastLine(output string) string {
	output = strings.TrimSpace(output)
	return output[strings.LastIndexByte(output, '\n')+1:]
}

// newIsolatedCommand gives a program its own ports, mounts, /dev/shm and process table. Its children end with it.
func newIsolatedCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "unshare", append([]string{
		"--net", "--mount", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?`, "sh",
	}, arguments...)...)
}

// machineMutex is shared by the scripts that run in parallel, and held exclusively by one that runs alone.
var machineMutex sync.RWMutex

func runScript(t *testing.T, binaryDirectory, name string, flags ...string) (result scriptResult, output string) {
	return runScriptWithLock(t, machineMutex.RLocker(), binaryDirectory, name, flags...)
}

func runScriptWithLock(t *testing.T, lock sync.Locker, binaryDirectory, name string, flags ...string) (result scriptResult, output string) {
	lock.Lock()
	defer lock.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	workDirectory, err := os.MkdirTemp("", "slotkv-") // The path of t.TempDir is too long for a Unix socket.
	require.NoError(t, err)
	defer os.RemoveAll(workDirectory)
	script := newIsolatedCommand(ctx, os.Getenv("PYTHON"), "-B", filepath.Join("testdata", name+".py"), binaryDirectory, workDirectory)
	script.Args = append(script.Args, flags...)
	if *isControl {
		script.Args = append(script.Args, "--control")
	}
	script.Env = append(os.Environ(), "NODE_PATH="+filepath.Join(clustertest.GetModuleDirectory(), "test", "clients", "node", "node_modules"))
	combined, err := script.CombinedOutput()
	require.NotNil(t, script.ProcessState, "start %s: %v", name, err)
	return classifyResult(script.ProcessState.ExitCode(), string(combined)), string(combined)
}

func TestOnlyAReportedBugIsAnExpectedFailure(t *testing.T) {
	require.Equal(t, resultBug, classifyResult(1, "progress\nBUG: a key is missing\n"))
	require.Equal(t, resultPassed, classifyResult(0, "PASSED\n"))
	require.Equal(t, resultSetupFailed, classifyResult(1, "Traceback (most recent call last):\nImportError: harness\n"))
	require.Equal(t, resultSetupFailed, classifyResult(2, "SET-UP FAILED\n"))
	require.Equal(t, resultSetupFailed, classifyResult(0, ""))
}

// buildBinaries checks the prerequisites of the scripts, and builds the programs that they start.
func buildBinaries(t *testing.T) string {
	if output, err := newIsolatedCommand(t.Context(), "true").CombinedOutput(); err != nil {
		t.Fatalf("the scripts need iproute2 and the privilege to create namespaces: %v: %s", err, output)
	}
	require.NotEmpty(t, os.Getenv("PYTHON"), "PYTHON must name an interpreter that has redis-py")
	binaryDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", binaryDirectory, "../../cmd/slotkv",
		"./testdata/watchcall", "./testdata/replicapipeline", "./testdata/counterload", "./testdata/longpipeline").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryDirectory
}

const (
	release030Commit = "6f8b9cf"
	release040Commit = "e1a1a4f6"
	release050Commit = "e90286d8"
	release060Commit = "5ccf122e"
)

func TestKnownBugsFailAsExpected(t *testing.T) {
	t.Setenv("SLOTKV_0_4_BINARY", clustertest.BuildRelease(t, release040Commit))
	t.Setenv("SLOTKV_0_3_BINARY", clustertest.BuildRelease(t, release030Commit))
	t.Setenv("SLOTKV_0_5_BINARY", clustertest.BuildRelease(t, release050Commit))
	requireFailures(t, slices.Concat(bugsSinceRelease050, limitsOfFixes, knownBugs, outagesAndLimits, libraryFaults))
}

func TestLibraryFaultsShowOnValkey(t *testing.T) { requireFailures(t, libraryFaults, "--valkey") }

func requireFailures(t *testing.T, bugs []knownBug, flags ...string) {
	binaryDirectory := buildBinaries(t)
	for _, bug := range bugs {
		t.Run(bug.script, func(t *testing.T) {
			t.Parallel()
			requireFailure(t, binaryDirectory, bug, flags...)
		})
	}
}

// requireFailure returns once the script has shown its bug. A test that depends on a bug which did not show is skipped, so it
// counts as no evidence. Other scripts overload the machine, so a script runs alone before its test fails.
func requireFailure(t *testing.T, binaryDirectory string, bug knownBug, flags ...string) {
	hasPassed := false
	for attempt := range parallelAttemptCount + exclusiveAttemptCount {
		lock := machineMutex.RLocker()
		if attempt >= parallelAttemptCount {
			lock = &machineMutex
		}
		result, output := runScriptWithLock(t, lock, binaryDirectory, bug.script, flags...)
		switch {
		case result == resultBug:
			require.False(t, *isControl, "the script fails without its trigger\n%s", output)
			t.Logf("expected failure: %.300s", getLastLine(output))
			return
		case result == resultPassed && *isControl:
			return
		}
		hasPassed = hasPassed || result == resultPassed
		t.Logf("attempt %d:\n%s", attempt+1, output)
		if attempt+1 >= parallelAttemptCount && hasPassed && bug.dependsOnTiming {
			t.Skipf("the bug did not show in %d attempts", attempt+1)
		}
	}
	require.True(t, hasPassed, "the set-up failed")
	t.Fatal("the bug no longer shows; replace its script by a regression test, and update the README")
}
