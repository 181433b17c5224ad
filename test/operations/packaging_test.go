//go:build extended

package operations

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func runProgram(t *testing.T, directory string, commandLine ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), commandLine[0], commandLine[1:]...)
	cmd.Dir = directory
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%q: %s", commandLine, output)
	return string(output)
}

// The tests run make, and the programs of the archive.
func init() {
	simulator.UseRealTime(TestInstalledBinaryRunsTheDemoOutsideTheCheckout, TestReleaseArchiveRunsTheDemoOutsideTheCheckout)
}

func TestInstalledBinaryRunsTheDemoOutsideTheCheckout(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, clustertest.GetModuleDirectory(), "env", "GOBIN="+directory, "go", "install", "./cmd/slotkv")
	require.Contains(t, runProgram(t, directory, "./slotkv", "demo"), "verified:")
}

func TestReleaseArchiveRunsTheDemoOutsideTheCheckout(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, clustertest.GetModuleDirectory(), "make", "dist", "VERSION=9.8.7", "DIST="+directory)
	archives, err := filepath.Glob(filepath.Join(directory, "slotkv-9.8.7-*.tar.gz"))
	require.NoError(t, err)
	require.Len(t, archives, 1)
	runProgram(t, directory, "tar", "-xzf", archives[0], "--strip-components=1")

	for _, name := range []string{"LICENSE", "CHANGELOG.md", "packaging/slotkv-node@.service", "completions/slotkv.bash"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Positive(t, info.Size(), name)
	}
	requireLinkedFilesExist(t, directory)
	require.NoDirExists(t, filepath.Join(directory, "journal"))
	requireLinkedFilesExist(t, filepath.Join(clustertest.GetModuleDirectory(), "journal"))
	runProgram(t, filepath.Join(directory, "examples"), "go", "vet", "./...")
	require.Contains(t, runProgram(t, directory, "./slotkv", "version"), "slotkv 9.8.7")
	require.Contains(t, runProgram(t, directory, "./slotkv", "demo"), "verified:")
}

// requireLinkedFilesExist checks the target of every relative link in the Markdown files under directory.
func requireLinkedFilesExist(t *testing.T, directory string) {
	t.Helper()
	relativeLink := regexp.MustCompile(`\]\(([\w./@-]+)[#)]`)
	linkCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range relativeLink.FindAllStringSubmatch(string(page), -1) {
			_, err := os.Stat(filepath.Join(filepath.Dir(path), match[1]))
			require.NoError(t, err, "link in %s", path)
			linkCount++
		}
		return nil
	}))
	require.Positive(t, linkCount)
}
