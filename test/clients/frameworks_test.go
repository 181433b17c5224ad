//go:build extended

package clients

import (
	"errors"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func runInDirectory(t *testing.T, directory, program string, args ...string) {
	command := exec.Command(program, args...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// TestFrameworksRunThroughCutoversAndAFailover runs the programs in the directory frameworks, each round of which needs a message.
func TestFrameworksRunThroughCutoversAndAFailover(t *testing.T) {
	goProgram := filepath.Join(t.TempDir(), "rounds")
	runInDirectory(t, "frameworks/node", "npm", "install", "--no-save", "--no-audit", "--no-fund", "--omit=optional")
	runInDirectory(t, "frameworks/go", "go", "build", "-o", goProgram)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	first, second := cluster.StartRouter("--request-timeout", *routerTimeout), cluster.StartRouter("--request-timeout", *routerTimeout)

	var isStopping atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isStopping.Store(true)
	roundCounts := map[string]*atomic.Int64{}
	startFrameworks := func(command []string, names ...string) {
		for _, name := range names {
			driver := startProcessDriver(t, command[0], append(command[1:], name, first.ClientAddress, second.ClientAddress)...)
			roundCount := new(atomic.Int64)
			roundCounts[name] = roundCount
			running.Go(func() {
				for !isStopping.Load() && assert.Equal(t, "ok", driver.exchangeLine(roundCount.Load()), name) {
					roundCount.Add(1)
				}
				assert.NoError(t, driver.stop(), name)
				t.Logf("%s: %d rounds", name, roundCount.Load())
			})
		}
	}
	startFrameworks([]string{"node", "frameworks/node/rounds.js"}, "colyseus", "socket.io", "bull")
	startFrameworks([]string{goProgram}, "centrifuge", "asynq", "rueidislock")

	for _, injectFault := range []func(){
		func() {},
		func() { cluster.Migrate("0-8191", 1) },
		func() { cluster.Migrate("0-16383", 0) },
		func() { cluster.ReplaceRouter(second) },
		func() { cluster.Kill(cluster.FindLeader(0)) },
	} {
		injectFault()
		for name, roundCount := range roundCounts {
			expectedCount := roundCount.Load() + 5
			clustertest.WaitUntil(t, name+" proceeds", func() error {
				if roundCount.Load() < expectedCount && !t.Failed() {
					return errors.New("its round has not ended")
				}
				return nil
			})
		}
	}
}
