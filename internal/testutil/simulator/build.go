package simulator

import (
	"embed"
	"errors"
	"fmt"
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

//go:embed testdata
var addedFiles embed.FS

const supportedGoVersion = "go1.26"

// ErrUnsupportedToolchain means that Build cannot patch the installed Go.
var ErrUnsupportedToolchain = errors.New("the simulator cannot patch this toolchain")

// Environment is what a binary of Build must run with: one thread, and no collector whose timing could differ.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "GODEBUG=memprofilerate=0", "TZ=UTC"}

// Build compiles the tests of the package in the working directory into outputDirectory, with the changes
// of overlay and a deterministic runtime. moduleDirectory is absolute.
func Build(overlay mutationtest.Overlay, moduleDirectory, outputDirectory string) (binaryPath string, err error) {
	library, err := findStandardLibrary()
	if err != nil {
		return "", err
	}
	for name, directory := range map[string]string{
		"runtime.go": library + "/runtime", "net.go": library + "/net", "simulator.go": moduleDirectory + "/internal/testutil/simulator",
	} {
		content, err := addedFiles.ReadFile("testdata/" + name)
		if err != nil {
			return "", err
		}
		overlay[directory+"/simulation_overlay.go"] = string(content)
	}
	if err := errors.Join(patchScheduler(overlay, library), patchSystemAccess(overlay, library), addPausePoints(overlay, library)); err != nil {
		return "", fmt.Errorf("the simulator does not fit the standard library in %s: %w", library, err)
	}
	overlayPath, err := overlay.Write(outputDirectory)
	if err != nil {
		return "", err
	}
	binaryPath = filepath.Join(outputDirectory, "simulation.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-tags=faketime", "-ldflags=-w", "-gcflags=all=-dwarf=false", "-overlay", overlayPath, "-o", binaryPath)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulation: %w\n%s", err, output)
	}
	return binaryPath, nil
}

// findStandardLibrary returns the source directory of the go command's toolchain.
func findStandardLibrary() (string, error) {
	output, err := exec.Command("go", "env", "GOVERSION", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		return "", err
	}
	values := strings.Split(string(output), "\n")
	// The go command refuses to overlay a file in the module cache.
	if version.Lang(values[0]) != supportedGoVersion || strings.HasPrefix(values[1], values[2]+"/") {
		return "", fmt.Errorf("%w: %s in %s, expected %s outside the module cache", ErrUnsupportedToolchain, values[0], values[1], supportedGoVersion)
	}
	return filepath.Join(values[1], "src"), nil
}

// patchScheduler makes every choice of the runtime a function of the seed, and assigns goroutines to processes.
// The build tag faketime supplies the virtual clock.
func patchScheduler(o mutationtest.Overlay, library string) error {
	return errors.Join(
		o.SetConstant(library+"/runtime", "haveSysmon", "false"),
		o.Prepend(library+"/runtime/rand.go", "startupRand = simulationStartupSeed[:]", "randinit"),
		o.Prepend(library+"/runtime/rand.go", "return simulationRandom()", "rand"),
		o.Replace(library+"/runtime/select.go", "cheaprandn(", "randn("),
		o.Prepend(library+"/runtime/lock_futex.go", "return nil, simulationAdvanceClock(nextTimer)", "beforeIdle"),
		o.Replace(library+"/runtime/lock_futex.go", "beforeIdle(int64, int64)", "beforeIdle(_, nextTimer int64)"),
		o.Prepend(library+"/runtime/time_fake.go", "return write1(fd, p, n)", "write"),
		o.Prepend(library+"/runtime/proc.go", "simulationShuffle(pp)", "runqget"),
		o.Prepend(library+"/runtime/proc.go", "return", "LockOSThread", "UnlockOSThread", "lockOSThread", "unlockOSThread"),
		o.Prepend(library+"/runtime/proc.go", "gp.process = 0", "gdestroy"),
		o.Prepend(library+"/runtime/debug.go", "if n <= 0 { return 4 }", "GOMAXPROCS"),
		o.Replace(library+"/runtime/runtime2.go", "\tbubble  *synctestBubble", "\tbubble  *synctestBubble; process uint32"),
		o.Replace(library+"/runtime/proc.go",
			"newg.labels = mp.curg.labels", "newg.labels, newg.process = mp.curg.labels, mp.curg.process",
			"\texecute(gp, inheritTime)\n", "\tif !simulationAdmit(gp) { goto top }; execute(gp, inheritTime)\n"),
		importRuntime(o, library+"/time/sleep.go", "time"),
		o.Prepend(library+"/time/sleep.go",
			"process, run := simulation.SimulationGetProcess(), f; f = func() { simulation.SimulationSetProcess(process); run() }", "AfterFunc"),
		o.Prepend(library+"/runtime/mem_linux.go", "defer simulationMapMemory(v, n)", "sysMapOS"),
		o.Prepend(library+"/runtime/debug/garbage.go", "return 0", "SetGCPercent", "SetMemoryLimit"),
		o.Prepend(library+"/runtime/debug/garbage.go", "return", "FreeOSMemory"),
	)
}

// patchSystemAccess replaces the network and the exit of a process, and hides signals and the machine's statistics.
func patchSystemAccess(o mutationtest.Overlay, library string) error {
	o[library+"/os/simulation_overlay.go"] = "package os\n\nvar SimulationExit func(code int)\n"
	return errors.Join(
		o.Prepend(library+"/net/dial.go", "return SimulationDial(ctx, address)", "DialContext"),
		o.Prepend(library+"/net/dial.go", "return SimulationListen(address)", "Listen"),
		o.Prepend(library+"/os/proc.go", "if SimulationExit != nil { SimulationExit(code) }", "Exit"),
		o.Prepend(library+"/os/exec.go", "return 1", "Getpid"),
		o.Prepend(library+"/syscall/zsyscall_linux_"+runtime.GOARCH+".go", "return nil", "Getrusage"),
		o.Prepend(library+"/os/signal/signal.go", "return", "Notify"),
		o.Prepend(library+"/os/file.go",
			`if len(name) > 5 && (name[:6] == "/proc/" || name[:5] == "/sys/") { return nil, &PathError{Op: "open", Path: name, Err: ErrNotExist} }`, "OpenFile"),
	)
}

// addPausePoints calls the hook before an operation that acquires or waits, and after one that releases or publishes.
func addPausePoints(o mutationtest.Overlay, library string) error {
	const (
		inRuntime = "SimulationPause(sys.GetCallerPC())"
		before    = "simulation." + inRuntime
		after     = "defer " + before
	)
	err := errors.Join(
		o.Prepend(library+"/runtime/chan.go", inRuntime, "chansend1", "chanrecv1", "chanrecv2", "selectnbsend", "selectnbrecv"),
		o.Prepend(library+"/runtime/chan.go", "defer "+inRuntime, "closechan"),
		o.Prepend(library+"/runtime/select.go", inRuntime, "selectgo"),
		o.Prepend(library+"/sync/mutex.go", before, "Lock"),
		o.Prepend(library+"/sync/mutex.go", after, "Unlock"),
		o.Prepend(library+"/sync/rwmutex.go", before, "Lock", "RLock", "TryLock", "TryRLock"),
		o.Prepend(library+"/sync/rwmutex.go", after, "Unlock", "RUnlock"),
		o.Prepend(library+"/sync/atomic/type.go", before, "Load"),
		o.Prepend(library+"/sync/atomic/type.go", after, "Store", "Swap", "CompareAndSwap"),
	)
	for _, file := range []string{"sync/mutex.go", "sync/rwmutex.go", "sync/atomic/type.go"} {
		err = errors.Join(err, importRuntime(o, library+"/"+file, filepath.Base(filepath.Dir(file)), "internal/runtime/sys"))
	}
	return err
}

// importRuntime imports package runtime as "simulation", and otherPaths, into the file at path.
func importRuntime(o mutationtest.Overlay, path, packageName string, otherPaths ...string) error {
	imports := `; import simulation "runtime"`
	for _, other := range otherPaths {
		imports += fmt.Sprintf("; import %q", other)
	}
	return o.Replace(path, "\npackage "+packageName+"\n", "\npackage "+packageName+imports+"\n")
}
