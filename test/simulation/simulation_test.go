package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

var defaultScheduleCount = extended.ChooseCount(200, 3000)

var (
	replaySeed     = flag.Uint64("seed", 0, "run only this schedule, and print its trace")
	firstSeed      = flag.Uint64("first-seed", 1, "the seed of the first schedule")
	scheduleCount  = flag.Int("schedules", defaultScheduleCount, "the number of schedules")
	pairCount      = flag.Int("pairs", extended.ChooseCount(8, 40), "the number of schedules that run twice to compare their traces")
	runDuration    = flag.Duration("duration", 0, "run schedules for this long, instead of -schedules")
	buildDirectory = flag.String("build-directory", "", "keep the binary here; its arguments are a seed and a profile")
	profileFlag    = flag.String("profile", "", "give all schedules this profile")
	maxFailures    = flag.Int("max-failures", 5, "stop after this many failed schedules")
)

const (
	// maxCPUSeconds ends a schedule that loops. The others take about one.
	maxCPUSeconds  = 60
	maxMemoryBytes = 3 << 30
	// The lines of a trace that start with these are for the parent process.
	violationPrefix, eventsPrefix = "VIOLATION: ", "EVENTS: "
)

// TestMain runs one schedule if this is the binary of buildSimulation.
func TestMain(m *testing.M) {
	if simulator.IsActive() {
		simulator.LimitResources(maxCPUSeconds, maxMemoryBytes)
		seed, _ := strconv.ParseUint(os.Args[1], 10, 64)
		runSchedule(seed, os.Args[2])
		os.Exit(0)
	}
	os.Exit(m.Run())
}

// scheduleResult is the outcome of one process of the simulation.
type scheduleResult struct {
	seed  uint64
	trace string
	err   error
}

// executeSchedule lets the seed choose the profile if profileName is empty.
func executeSchedule(binaryPath, profileName string, seed uint64) scheduleResult {
	directory, err := os.MkdirTemp("/dev/shm", "slotkv-simulation-")
	if err != nil {
		return scheduleResult{seed: seed, err: err}
	}
	defer os.RemoveAll(directory)
	process := exec.Command(binaryPath, fmt.Sprint(seed), profileName)
	directoryFile, err := os.Open(directory)
	if err != nil {
		return scheduleResult{seed: seed, err: err}
	}
	defer directoryFile.Close()
	process.Dir, process.ExtraFiles, process.Env = directory, []*os.File{directoryFile}, simulator.Environment
	// A file, unlike a pipe, costs the parent no wakeup for each line.
	traceFile, err := os.Create(directory + "/trace")
	if err != nil {
		return scheduleResult{seed: seed, err: err}
	}
	defer traceFile.Close()
	process.Stdout, process.Stderr = traceFile, traceFile
	runErr := process.Run()
	trace, err := os.ReadFile(traceFile.Name())
	return scheduleResult{seed, string(trace), cmp.Or(runErr, err)}
}

// describeFailure returns the trace from the violation or panic on.
func (r scheduleResult) describeFailure() string {
	const maxBytes = 3000
	for _, prefix := range []string{violationPrefix, "panic: ", "fatal error: "} {
		if _, rest, isFound := strings.Cut(r.trace, "\n"+prefix); isFound {
			return prefix + rest[:min(len(rest), maxBytes)]
		}
	}
	return fmt.Sprintf("%v\n%s", r.err, r.trace[max(len(r.trace)-maxBytes, 0):])
}

// runSchedules passes the result of each seed from *firstSeed on to handle, one at a time, until that returns false.
func runSchedules(binaryPath, profileName string, count, workerCount int, handle func(scheduleResult) (more bool)) {
	var mutex sync.Mutex
	var startedCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(count) && !isStopped.Load(); index = startedCount.Add(1) - 1 {
				result := executeSchedule(binaryPath, profileName, *firstSeed+uint64(index))
				mutex.Lock()
				if !handle(result) {
					isStopped.Store(true)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

// checkSchedules fails t for each failed schedule, and returns the number of schedules in which each event occurred.
func checkSchedules(t *testing.T, binaryPath, profileName string, count int) (eventCounts map[string]int) {
	if *replaySeed != 0 {
		result := executeSchedule(binaryPath, profileName, *replaySeed)
		fmt.Print(result.trace)
		require.NoError(t, result.err)
		return nil
	}
	eventCounts = map[string]int{}
	startedAt, failureCount := time.Now(), 0
	runSchedules(binaryPath, profileName, count, runtime.GOMAXPROCS(0), func(result scheduleResult) bool {
		eventCounts["schedule"]++
		if _, events, isFound := strings.Cut(result.trace, "\n"+eventsPrefix); isFound {
			for event := range strings.SplitSeq(strings.TrimSpace(events), ";") {
				eventCounts[event]++
			}
		}
		if result.err != nil {
			failureCount++
			t.Errorf("replay: go test ./test/simulation -v -run '^%s$' -profile '%s' -seed %d\n%s", t.Name(), profileName, result.seed, result.describeFailure())
		}
		return failureCount < *maxFailures && (*runDuration == 0 || time.Since(startedAt) < *runDuration)
	})
	for _, event := range slices.Sorted(maps.Keys(eventCounts)) {
		t.Logf("%6d %s", eventCounts[event], event)
	}
	return eventCounts
}

func TestSimulation(t *testing.T) {
	binaryPath := buildSimulation(t, mutationtest.Overlay{})
	t.Run("random", func(t *testing.T) {
		count := *scheduleCount
		if *runDuration > 0 {
			count = 1 << 30
		}
		eventCounts := checkSchedules(t, binaryPath, *profileFlag, count)
		if eventCounts["schedule"] >= defaultScheduleCount && *profileFlag == "" {
			for _, event := range requiredEvents {
				require.NotZero(t, eventCounts[event], "no schedule had the event %q", event)
			}
		}
	})
	t.Run("deterministic", func(t *testing.T) {
		firstTraces := map[uint64]string{}
		for range 2 {
			runSchedules(binaryPath, *profileFlag, *pairCount, runtime.GOMAXPROCS(0), func(result scheduleResult) bool {
				if first, hasRun := firstTraces[result.seed]; !hasRun {
					firstTraces[result.seed] = result.trace
				} else if first != result.trace {
					t.Errorf("two runs of seed %d have different traces %s", result.seed, describeDifference(first, result.trace))
				}
				return true
			})
		}
	})
}

// describeDifference returns the lines of two unequal traces around the first line in which they differ.
func describeDifference(firstTrace, secondTrace string) string {
	const contextLineCount = 5
	first, second := strings.Split(firstTrace, "\n"), strings.Split(secondTrace, "\n")
	index := 0
	for index < min(len(first), len(second)) && first[index] == second[index] {
		index++
	}
	joinLines := func(lines []string) string { return strings.Join(lines[:min(len(lines), contextLineCount)], "\n") }
	return fmt.Sprintf("from line %d on\nboth runs:\n%s\nfirst run:\n%s\nsecond run:\n%s",
		index+1, joinLines(first[max(index-contextLineCount, 0):index]), joinLines(first[index:]), joinLines(second[index:]))
}

func TestDescribeDifference(t *testing.T) {
	require.Equal(t, "from line 2 on\nboth runs:\na\nfirst run:\nb\nc\nsecond run:\nd", describeDifference("a\nb\nc", "a\nd"))
	require.Equal(t, "from line 2 on\nboth runs:\na\nfirst run:\n\nsecond run:\nb", describeDifference("a", "a\nb"))
}
