//go:build extended

package clients

import (
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// runNpmInstall runs once, because parallel tests load modules from its directory.
var runNpmInstall = sync.OnceValues(func() ([]byte, error) {
	npm := exec.Command("npm", "install", "--no-save", "--no-audit", "--no-fund")
	npm.Dir = "node"
	return npm.CombinedOutput()
})

func installNodePackages(t *testing.T) {
	output, err := runNpmInstall()
	require.NoError(t, err, "%s", output)
}

func TestNodeClients(t *testing.T) {
	t.Parallel()
	installNodePackages(t)
	for library, args := range map[string][]string{
		"ioredis": {"node/counters.js", "ioredis"}, "node-redis": {"node/counters.js", "node-redis"}, "BullMQ": {"node/purchases.js"},
		"ioredis with replicas": {"node/counters.js", "ioredis-replicas"}, "node-redis with replicas": {"node/counters.js", "node-redis-replicas"},
	} {
		t.Run(library, func(t *testing.T) {
			runScenario(t, func(seed string) driver { return startNodeDriver(t, args, seed) })
		})
	}
}
