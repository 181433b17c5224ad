//go:build extended

package clients

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// nodeDriver controls a program in node/ through its standard input and output.
type nodeDriver struct {
	t       *testing.T
	process *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	errors  strings.Builder
}

func (d *nodeDriver) tolerateFaults() {
	_, err := fmt.Fprintln(d.input)
	require.NoError(d.t, err)
	_, err = d.output.ReadString('\n')
	require.NoError(d.t, err)
}

func (d *nodeDriver) stop() error {
	_ = d.input.Close()
	// A program that waits for a lost job never ends.
	defer time.AfterFunc(clustertest.WaitTimeout, func() { _ = d.process.Process.Kill() }).Stop()
	if err := d.process.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, &d.errors)
	}
	d.t.Log(&d.errors)
	return nil
}

func startNodeDriver(t *testing.T, args []string, seed string) driver {
	d := &nodeDriver{t: t, process: exec.CommandContext(t.Context(), "node", slices.Concat(args, []string{seed}, counterKeys)...)}
	output, err := d.process.StdoutPipe()
	require.NoError(t, err)
	d.output, d.process.Stderr = bufio.NewReader(output), &d.errors
	d.input, err = d.process.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, d.process.Start())
	return d
}

func TestNodeClients(t *testing.T) {
	npm := exec.Command("npm", "ci", "--no-audit", "--no-fund")
	npm.Dir = "node"
	output, err := npm.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for library, args := range map[string][]string{
		"ioredis": {"node/counters.js", "ioredis"}, "node-redis": {"node/counters.js", "node-redis"}, "BullMQ": {"node/purchases.js"},
	} {
		t.Run(library, func(t *testing.T) {
			runScenario(t, func(seed string) driver { return startNodeDriver(t, args, seed) })
		})
	}
	t.Run("node-redis leaves a paused leader", testNodeRedisLeavesAPausedLeader)
}

// node-redis has no timeout for a reply, so only the other shard's notice ends its wait.
func testNodeRedisLeavesAPausedLeader(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	d := startNodeDriver(t, []string{"node/counters.js", "node-redis"}, cluster.GetSeed())
	defer func() { require.NoError(t, d.stop()) }()
	d.tolerateFaults()
	waitForProgress(t, cluster.NewClient())
	paused := cluster.FindLeader(0)
	cluster.Pause(paused)
	defer cluster.Resume(paused)
	var firstValue int64
	clustertest.WaitUntil(t, "a counter advances on the new leader", func() error {
		for _, node := range cluster.ListShardNodes(0) {
			if node == paused {
				continue
			}
			if value, err := cluster.ConnectNode(node.ClientAddress).Get(t.Context(), counterKeys[0]).Int64(); err == nil {
				if firstValue = cmp.Or(firstValue, value); value >= firstValue+progressCount {
					return nil
				}
			}
		}
		return fmt.Errorf("the counter has not reached %d", firstValue+progressCount)
	})
}
