//go:build extended

package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

var (
	routerKillCount = flag.Int("router-kills", 4, "kills of the router under the client packages")
	packageVariant  = flag.String("package-variant", "package", `"stock" leaves the client packages out, so that their tests fail`)
)

// installPackages installs each package outside the checkout, and returns the command of each library's program.
func installPackages(t *testing.T) map[string][]string {
	directory := t.TempDir()
	run := func(subdirectory string, args ...string) {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = filepath.Join(directory, subdirectory)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%v: %s", args, output)
	}
	require.NoError(t, os.CopyFS(filepath.Join(directory, "sources"), os.DirFS("../../clients")))
	require.NoError(t, os.CopyFS(directory, os.DirFS("packages")))
	run("go", "go", "mod", "edit", "-replace", "github.com/slotkv/slotkv/clients/goredis=../sources/goredis")
	run("go", "go", "build", "-buildvcs=false", "-o", "purchases")
	run(".", "npm", "install", "--prefix", ".", "--install-links", "--prefer-offline", "--no-audit", "--no-fund", "./sources/ioredis", "ioredis@6.2.0")
	run(".", getPython(), "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", "python", "./sources/redis-py")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "sources")))
	python := []string{"env", "PYTHONPATH=" + filepath.Join(directory, "python"), getPython(), "python/package_purchases.py"}
	return map[string][]string{
		"go-redis": {filepath.Join(directory, "go/purchases")}, "ioredis": {"node", filepath.Join(directory, "purchases.cjs")},
		"redis-py": slices.Concat(python, []string{"sync"}), "redis-py asyncio": slices.Concat(python, []string{"asyncio"}),
	}
}

// packageClient is a program that runs these operations, and prints their replies, "aborted" or "failed: " and an error:
//
//   - increment, timed and script: INCR of its own counter, plainly, with a timeout of 1 s and in a script.
//   - pipeline: DEL of a missing list, INCR, RPUSH, INCR and DEL.
//   - transaction: two INCRs.
//   - watch: WATCH and GET of a shared balance. It prints "watching", and commit must follow.
//   - commit: a transaction that sets the balance to one more, and runs INCR.
type packageClient struct {
	*processDriver
	counterKey, balanceKey string
	// These count what the replies have confirmed.
	incrementCount, purchaseCount, unsentCount int
	roundCount                                 atomic.Int64
}

var writeOperations = []string{"increment", "script", "pipeline", "transaction"}

func startPackageClient(t *testing.T, program []string, address, tag, name, variant string) *packageClient {
	c := &packageClient{counterKey: tag + name + ":counter", balanceKey: tag + "balance"}
	c.processDriver = startProcessDriver(t, program[0], slices.Concat(program[1:], []string{address, c.counterKey, c.balanceKey, variant})...)
	t.Cleanup(func() { _ = c.process.Wait() }) // The end of the test's context has killed it.
	return c
}

// checkResult requires that result is that of exactly one execution of operation.
func (c *packageClient) checkResult(operation, result string) {
	c.t.Helper()
	first, second := c.incrementCount+1, c.incrementCount+2
	expected := fmt.Sprint(first)
	switch c.incrementCount = first; operation {
	case "pipeline":
		expected, c.incrementCount = fmt.Sprint(0, first, 1, second, 1), second
	case "transaction":
		expected, c.incrementCount = fmt.Sprint(first, second), second
	case "commit":
		c.purchaseCount++
	}
	assert.Equal(c.t, expected, result, "%s of %s", operation, c.counterKey)
}

func (c *packageClient) runOperation(operation string) {
	c.checkResult(operation, c.exchangeLine(operation))
}

// runRounds accepts only the errors that deny an execution. The next reply shows whether they were right.
func (c *packageClient) runRounds(ctx context.Context) {
	run := func(operation string) {
		result := c.exchangeLine(operation)
		if strings.HasPrefix(result, "failed") && !strings.Contains(result, "UNKNOWNOUTCOME") {
			c.unsentCount++
		} else if result != "aborted" || operation != "commit" {
			c.checkResult(operation, result)
		}
	}
	for ; ctx.Err() == nil && !c.t.Failed(); c.roundCount.Add(1) {
		for _, operation := range writeOperations {
			run(operation)
		}
		if c.exchangeLine("watch") == "watching" {
			run("commit")
		}
	}
}

func TestClientPackages(t *testing.T) {
	programs := installPackages(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	if *packageVariant == "package" {
		cluster.RunCLI("settings", "--require-identity", "*:counter")
		require.Contains(t, cluster.RunCLI("settings"), `["*:counter"]`)
		require.ErrorContains(t, cluster.NewClient().Incr(t.Context(), "a:counter").Err(), "NOIDENTITY")
	}
	t.Run("broken connections", func(t *testing.T) {
		router := cluster.StartRouter("--request-timeout", *routerTimeout)
		for library, program := range programs {
			t.Run(library, func(t *testing.T) { runConnectionFaults(t, cluster, router, library, program) })
		}
	})
	t.Run("router kills", func(t *testing.T) { runRouterKills(t, cluster, programs) })
	t.Run("stock ioredis aborts after a planned stop", func(t *testing.T) {
		router, direct := cluster.StartRouter("--stop-grace-period", "3s"), cluster.NewClient()
		c := startPackageClient(t, programs["ioredis"], router.ClientAddress, "{stop}", "stock:", "stock")
		require.NoError(t, direct.Set(t.Context(), c.balanceKey, 0, 0).Err())
		require.Equal(t, "watching", c.exchangeLine("watch"))
		require.NoError(t, direct.Incr(t.Context(), c.balanceKey).Err())
		cluster.Stop(router)
		cluster.RunRouter(router)
		require.Equal(t, "aborted", c.exchangeLine("commit"))
	})
}

// runRouterKills also moves the clients' slots, with the results in them, around every second kill.
func runRouterKills(t *testing.T, cluster *clustertest.Cluster, programs map[string][]string) {
	const clientsPerLibrary, tagCount = 3, 4
	routerArgs := []string{"--request-timeout", *routerTimeout}
	router, direct := cluster.StartRouter(routerArgs...), cluster.NewClient()
	var clients []*packageClient
	for library, program := range programs {
		for index := range clientsPerLibrary {
			tag := findRoutedTag(fmt.Sprint("package", len(clients)%tagCount))
			clients = append(clients, startPackageClient(t, program, router.ClientAddress, tag, fmt.Sprint(library, index), *packageVariant))
			require.NoError(t, direct.Set(t.Context(), tag+"balance", 0, 0).Err())
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, c := range clients {
		running.Go(func() { c.runRounds(ctx) })
	}
	waitForProgress := func() {
		for _, c := range clients {
			expectedCount := c.roundCount.Load() + 2
			clustertest.WaitUntil(t, c.counterKey+" proceeds", func() error {
				if c.roundCount.Load() < expectedCount && !t.Failed() {
					return errors.New("its round has not ended")
				}
				return nil
			})
		}
	}
	for index := 0; index < *routerKillCount && !t.Failed(); index++ {
		waitForProgress()
		time.Sleep(rand.N(50 * time.Millisecond))
		cluster.Kill(router)
		if index%2 == 0 {
			cluster.Migrate(fmt.Sprint("0-", lastRoutedSlot), 1-index/2%2)
		}
		cluster.RunRouter(router, routerArgs...)
	}
	waitForProgress()
	stop()
	running.Wait()

	purchaseCounts := map[string]int{}
	for _, c := range clients {
		purchaseCounts[c.balanceKey] += c.purchaseCount
		assert.Equal(t, fmt.Sprint(c.incrementCount), direct.Get(t.Context(), c.counterKey).Val(), c.counterKey)
		t.Logf("%s: %d rounds, %d purchases, %d writes not executed", c.counterKey, c.roundCount.Load(), c.purchaseCount, c.unsentCount)
	}
	for key, count := range purchaseCounts {
		assert.NotZero(t, count)
		assert.Equal(t, fmt.Sprint(count), direct.Get(t.Context(), key).Val(), "an update of %s is lost or repeated", key)
	}
}
