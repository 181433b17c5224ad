package importexport

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// liveImport runs `slotkv import live`, each time with the same directory.
type liveImport struct {
	t           *testing.T
	args        []string
	logPath     string
	process     *exec.Cmd
	destination *redis.ClusterClient
	probeCount  int
}

func startImport(t *testing.T, cluster *clustertest.Cluster, addresses ...string) *liveImport {
	seeds := cluster.GetSeed() + "," + cluster.FindFollowers(0)[1].ClientAddress
	l := &liveImport{t: t, logPath: filepath.Join(t.TempDir(), "log"), destination: cluster.NewClient()}
	l.args = []string{"import", "live", "--follow-primary", "--seed", seeds, "--source", strings.Join(addresses, ","), "--dir", t.TempDir()}
	l.start()
	t.Cleanup(func() {
		if l.kill(); t.Failed() {
			log := l.readLog()
			t.Log(log[max(len(log)-2000, 0):])
		}
	})
	return l
}

func (l *liveImport) makeArgsWithNewDirectory() []string {
	args := slices.Clone(l.args)
	args[slices.Index(args, "--dir")+1] = l.t.TempDir()
	return args
}

func (l *liveImport) start() {
	log, err := os.OpenFile(l.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(l.t, err)
	defer log.Close()
	l.process = exec.Command(clustertest.GetBinary(l.t), l.args...)
	l.process.Stderr = log
	require.NoError(l.t, l.process.Start())
}

func (l *liveImport) kill() {
	_ = l.process.Process.Kill()
	_ = l.process.Wait()
}

func (l *liveImport) readLog() string {
	content, err := os.ReadFile(l.logPath)
	require.NoError(l.t, err)
	return string(content)
}

func (l *liveImport) waitForLog(expected string) {
	clustertest.WaitUntil(l.t, "the importer prints "+expected, func() error {
		if !strings.Contains(l.readLog(), expected) {
			return errors.New("it has not")
		}
		return nil
	})
}

func (l *liveImport) waitForShardState(expected string) {
	clustertest.WaitUntil(l.t, "the state of shard 0 has "+expected, func() error {
		if state, err := os.ReadFile(filepath.Join(l.getDirectory(), "shards", "0.json")); !strings.Contains(string(state), expected) {
			return errors.Join(errors.New(string(state)), err)
		}
		return nil
	})
}

func (l *liveImport) finish(args ...string) clustertest.CommandResult {
	l.kill()
	return clustertest.RunCommand(l.t, slices.Concat(l.args, args, []string{"--finish"})...)
}

func (l *liveImport) requireFinish(args ...string) string {
	l.t.Helper()
	result := l.finish(args...)
	require.Zero(l.t, result.ExitCode, result.Stderr)
	return result.Stderr
}

// runImportSlot sends IMPORTSLOT to the owner of args[1].
func (l *liveImport) runImportSlot(args ...any) *redis.Cmd {
	command := redis.NewCmd(l.t.Context(), append([]any{"importslot"}, args...)...)
	command.SetFirstKeyPos(2)
	_ = l.destination.Process(l.t.Context(), command) // command holds the error.
	return command
}

// readImportID returns the ID of the fence of key's slot.
func (l *liveImport) readImportID(key string) int64 {
	fence, err := l.runImportSlot("fence", key).Slice()
	require.NoError(l.t, err)
	return fence[0].(int64)
}

// loadFenced runs a subcommand of IMPORTSLOT on a marker, as the importer does.
func (l *liveImport) loadFenced(subcommand, marker string, args ...any) error {
	return l.runImportSlot(append([]any{"load", marker, l.readImportID(marker), "importslot", subcommand, marker}, args...)...).Err()
}

func (l *liveImport) readFenced(name string, args ...any) *redis.Cmd {
	return l.runImportSlot(append([]any{"read", args[0], name}, args...)...)
}

func (l *liveImport) waitForKey(key string) {
	l.t.Helper()
	clustertest.WaitUntil(l.t, "key "+key+" is imported", func() error { return l.readFenced("get", key).Err() })
}

func (l *liveImport) getDirectory() string { return l.args[len(l.args)-1] }
