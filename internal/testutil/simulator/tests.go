package simulator

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

var (
	firstTestSeed = flag.Uint64("simulation-seed", 1, "the seed of each simulated test; each repetition of -count takes the next")
	usesRealTime  = flag.Bool("real-time", false, "run the simulated tests on the real clock, network and processes")
)

const (
	// These variables pass its parameters to the process of one test.
	testVariable, seedVariable = "SIMULATED_TEST", "SIMULATED_TEST_SEED"
	// subtestPrefix starts a line of output that names a subtest of RunSubtest.
	subtestPrefix = "SIMULATED SUBTEST: "
	// testTimeout is virtual time, and ends a test that waits forever. maxTestCPUSeconds and maxTestBytes end one that loops.
	testTimeout       = time.Hour
	maxTestCPUSeconds = 900
	maxTestBytes      = 12 << 30
)

// testEnvironment enables the collector. It stops all goroutines and sweeps at once, so its timing depends only on the seed.
var testEnvironment = []string{"GOMAXPROCS=1", "GOGC=100", "GOMEMLIMIT=off", "GODEBUG=memprofilerate=0,gcstoptheworld=2", "TZ=UTC"}

var realTimeTests = map[uintptr]bool{}

// UseRealTime exempts tests from RunTests, because they need real sockets, disks, processors or other programs. Call it from init.
func UseRealTime(tests ...func(*testing.T)) {
	for _, test := range tests {
		realTimeTests[reflect.ValueOf(test).Pointer()] = true
	}
}

// RunTests is the TestMain of a package whose tests run on virtual time. It builds the package with the patched runtime
// and with the changes of patchSource, and runs each test in parallel, in a process and a World of its own.
// Benchmarks run in real time, and so do all tests under the race detector.
func RunTests(m *testing.M, patchSource ...func(mutationtest.Overlay) error) {
	// Package testing has no interface that replaces the function of a test.
	tests := (*[]testing.InternalTest)(reflect.ValueOf(m).Elem().FieldByName("tests").Addr().UnsafePointer())
	if flag.Parse(); IsActive() {
		topLevelName, _, _ := strings.Cut(os.Getenv(testVariable), "/")
		*tests = slices.DeleteFunc(*tests, func(test testing.InternalTest) bool { return test.Name != topLevelName })
		// The parent process runs the seeds of the fuzz targets once.
		*(*[]testing.InternalFuzzTarget)(reflect.ValueOf(m).Elem().FieldByName("fuzzTargets").Addr().UnsafePointer()) = nil
		startTestWorld()
	} else if !*usesRealTime && !hasRaceDetector {
		runner := newTestRunner(patchSource)
		defer runner.removeBinary()
		for index, test := range *tests {
			if !realTimeTests[reflect.ValueOf(test.F).Pointer()] {
				(*tests)[index].F = runner.wrapTest(test.F)
			}
		}
	}
	m.Run()
}

func startTestWorld() {
	LimitResources(maxTestCPUSeconds, maxTestBytes)
	seed, _ := strconv.ParseUint(os.Getenv(seedVariable), 10, 64) // runTest has formatted it.
	w := NewWorld(seed)
	w.ConfigurePoint, w.Latency = w.addPreemption, programNetworkLatency
	w.External.useProgramDisk()
	// The first collection has a pause point, whose lookup would start another.
	runtime.GC()
	// Process 0 has no pause points, and a unit test runs the product outside any program.
	w.processes = append(w.processes, w.External.Process)
	hooks.setProcess(1)
}

// RunSubtest runs a parallel subtest that shares no state with the others, and so can have a process of its own.
func RunSubtest(t *testing.T, name string, run func(*testing.T)) {
	t.Run(name, func(subtest *testing.T) {
		switch selectedName := os.Getenv(testVariable); {
		case !IsActive():
			subtest.Parallel()
			run(subtest)
		case selectedName == subtest.Name() || strings.HasPrefix(selectedName, subtest.Name()+"/"):
			run(subtest)
		case strings.HasPrefix(subtest.Name(), selectedName+"/"):
			fmt.Println(subtestPrefix + strings.TrimPrefix(subtest.Name(), selectedName+"/"))
		}
	})
}

// testRunner starts the processes of the simulated tests of one package.
type testRunner struct {
	buildBinary    func() (path string, err error)
	buildDirectory string
}

func newTestRunner(patchSource []func(mutationtest.Overlay) error) *testRunner {
	r := &testRunner{}
	r.buildBinary = sync.OnceValues(func() (path string, err error) {
		// The go command discards a cached result only for the files that this process has examined.
		_ = filepath.Walk("testdata", func(string, fs.FileInfo, error) error { return nil })
		overlay := mutationtest.Overlay{}
		for _, patch := range append(patchSource, separateProcessState, addScriptTime) {
			if err := patch(overlay); err != nil {
				return "", err
			}
		}
		r.buildDirectory, err = os.MkdirTemp("", "slotkv-simulator-")
		if err != nil {
			return "", err
		}
		tags := []string{"failpoints"}
		if extended.IsEnabled {
			tags = append(tags, "extended")
		}
		return Build(overlay, r.buildDirectory, tags...)
	})
	return r
}

func (r *testRunner) removeBinary() { _ = os.RemoveAll(r.buildDirectory) }

func (r *testRunner) wrapTest(test func(*testing.T)) func(*testing.T) {
	nextSeed := *firstTestSeed
	return func(t *testing.T) {
		binaryPath, err := r.buildBinary()
		if errors.Is(err, ErrUnsupportedToolchain) && !extended.IsEnabled {
			test(t)
			return
		}
		require.NoError(t, err)
		nextSeed++
		runTest(t, binaryPath, nextSeed-1)
	}
}

// runTest gives t the result of the test with the same name in the binary at binaryPath.
func runTest(t *testing.T, binaryPath string, seed uint64) {
	t.Parallel()
	output, usage, err := executeTest(binaryPath, t.Name(), seed)
	t.Logf("-simulation-seed %d used %s:\n%s", seed, usage, indentOutput(output))
	require.NoError(t, err)
	if strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.SkipNow()
	}
	require.Contains(t, output, "--- PASS: "+t.Name()+" ", "the simulated process did not run the test")
	for line := range strings.Lines(output) {
		if name, isSubtest := strings.CutPrefix(strings.TrimSpace(line), subtestPrefix); isSubtest {
			t.Run(name, func(t *testing.T) { runTest(t, binaryPath, seed) })
		}
	}
}

// indentOutput keeps the go command from taking the results in output for those of its own tests.
func indentOutput(output string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}

func executeTest(binaryPath, name string, seed uint64) (output, usage string, err error) {
	directory, release, err := acquireDirectory()
	if err != nil {
		return "", "", err
	}
	defer func() { err = errors.Join(err, release()) }()
	process := exec.Command(binaryPath, "-test.v", "-test.parallel=64", "-test.timeout="+testTimeout.String())
	// The length of a path changes the allocations, and so the schedule. These become DirectoryAlias and moduleAlias.
	process.Args[0] = filepath.Base(binaryPath)
	for _, path := range []string{directory, moduleDirectory} {
		file, err := os.Open(path)
		if err != nil {
			return "", "", err
		}
		defer file.Close()
		process.ExtraFiles = append(process.ExtraFiles, file)
	}
	flag.Visit(func(f *flag.Flag) {
		isForwarded := !strings.HasPrefix(f.Name, "test.") && f.Name != "simulation-seed" || f.Name == "test.short"
		selectsSubtests := (f.Name == "test.run" || f.Name == "test.skip") && strings.Contains(f.Value.String(), "/")
		if isForwarded || selectsSubtests {
			process.Args = append(process.Args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	process.Env = append(slices.Clone(testEnvironment), testVariable+"="+name, fmt.Sprint(seedVariable, "=", seed), "TMPDIR="+DirectoryAlias)
	// The kernel sends Pdeathsig when the forking thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	combined, err := process.CombinedOutput()
	if state := process.ProcessState; state != nil {
		cpuTime := state.UserTime() + state.SystemTime()
		usage = fmt.Sprintf("%.1f CPU seconds and %d MiB", cpuTime.Seconds(), state.SysUsage().(*syscall.Rusage).Maxrss>>10)
	}
	return string(combined), usage, err
}
