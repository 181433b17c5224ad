package simulator

import (
	"embed"
	"errors"
	"fmt"
	"go/version"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
)

//go:embed testdata
var addedFiles embed.FS

const supportedGoVersion = "go1.26"

// ErrUnsupportedToolchain means that Build cannot patch the installed Go.
var ErrUnsupportedToolchain = errors.New("the simulator cannot patch this toolchain")

// DirectoryAlias is the only name that a simulated process sees for its temporary directory, which it must get as descriptor 3.
const DirectoryAlias = "/dev/fd/3"

// Environment is what a binary of Build must run with: one thread, no collector whose timing could differ, and no
// directory in which another process with the same seed creates the same temporary names.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "GODEBUG=memprofilerate=0", "TZ=UTC", "PWD=" + DirectoryAlias, "TMPDIR=" + DirectoryAlias}

// Build compiles the tests of the package in the working directory into outputDirectory, with the changes
// of overlay, the build tags and a deterministic runtime.
func Build(overlay mutationtest.Overlay, outputDirectory string, tags ...string) (binaryPath string, err error) {
	library, err := findStandardLibrary()
	if err != nil {
		return "", err
	}
	for name, directory := range map[string]string{
		"runtime.go": library + "/runtime", "net.go": library + "/net", "os.go": library + "/os", "syscall.go": library + "/syscall",
		"simulator.go": GetSourcePath("testutil/simulator"),
	} {
		content, err := addedFiles.ReadFile("testdata/" + name)
		if err != nil {
			return "", err
		}
		overlay[directory+"/simulation_overlay.go"] = string(content)
	}
	err = errors.Join(patchScheduler(overlay, library), patchSystemAccess(overlay, library), addPausePoints(overlay, library))
	if err != nil {
		return "", fmt.Errorf("the simulator does not fit the standard library in %s: %w", library, err)
	}
	overlayPath, err := overlay.Write(outputDirectory)
	if err != nil {
		return "", err
	}
	binaryPath = filepath.Join(outputDirectory, "simulation.test")
	flags := []string{"-tags=" + strings.Join(append(tags, "faketime"), ","), "-trimpath", "-gcflags=all=-dwarf=false", "-overlay", overlayPath}
	if err := compileImports(flags); err != nil {
		return "", err
	}
	return binaryPath, runGo(append([]string{"test", "-c", "-vet=off", "-ldflags=-w", "-o", binaryPath}, flags...))
}

var compilationOnce sync.Once

// compileImports fills the build cache before the first build of this process. One process does so at a time, because
// concurrent go commands would each compile the patched standard library and all that imports it.
func compileImports(flags []string) (err error) {
	compilationOnce.Do(func() {
		var directory string
		if directory, err = createSharedDirectory(); err != nil {
			return
		}
		lock := flock.New(filepath.Join(directory, fmt.Sprintf("build-%08x.lock", crc32.ChecksumIEEE([]byte(GetSourcePath(""))))))
		defer lock.Close()
		if err = lock.Lock(); err == nil {
			err = runGo(append([]string{"list", "-export", "-test"}, flags...))
		}
	})
	return err
}

func runGo(args []string) error {
	command := exec.Command("go", args...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build the simulation: %w\n%s", err, output)
	}
	return nil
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
		return "", fmt.Errorf("%w: %s in %s, expected %s outside the module cache",
			ErrUnsupportedToolchain, values[0], values[1], supportedGoVersion)
	}
	return filepath.Join(values[1], "src"), nil
}
