//go:build extended

package clients

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// connectProcess starts a program that answers each line "KIND KEY..." with the result of an incrementFunc in JSON.
func connectProcess(program string, args ...string) func(*testing.T, string) incrementFunc {
	return func(t *testing.T, seed string) incrementFunc {
		d := startProcessDriver(t, program, append(args[:len(args):len(args)], seed)...)
		// The end of the test's context has killed the process.
		t.Cleanup(func() { _ = d.stop() })
		return func(kind string, keys []string) (replies []string) {
			require.NoError(t, json.Unmarshal([]byte(d.exchangeLine(kind, strings.Join(keys, " "))), &replies))
			return replies
		}
	}
}

func TestNodeAndPythonClientsDuplicateNoWriteUnderOverload(t *testing.T) {
	installNodePackages(t)
	runOverloadScenario(t, map[string]func(*testing.T, string) incrementFunc{
		"ioredis":    connectProcess("node", "node/increments.js", "ioredis"),
		"node-redis": connectProcess("node", "node/increments.js", "node-redis"),
		"redis-py":   connectProcess(getPython(), "python/increments.py"),
	})
}
