package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/rdb"
)

func TestScriptNamesTheCauseOfARefusedCommand(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for arguments, expected := range map[string]string{
		"'move', KEYS[1], 1":   "ERR unsupported command 'move': a cluster has only database 0",
		"'object', 'missing'":  "ERR unknown subcommand 'missing'",
		"'object', 'encoding'": "ERR Wrong number of args",
		"'get'":                "ERR Wrong number of args",
		"'missing'":            "ERR Unknown command",
	} {
		require.Contains(t, executor.Do("eval", "return redis.call("+arguments+")", "1", "k"), expected)
	}
}

func TestRestoreNamesAnUnsupportedType(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	for typeByte, expected := range map[rdb.Kind]string{
		7:   "module value (RDB type 7)",
		13:  "encoding from before Redis 7 (RDB type 13)",
		23:  "Redis hash with field expiry from a release candidate (RDB type 23)",
		200: "unknown type (RDB type 200)",
	} {
		payload := rdb.NewEncoder(typeByte, 0).Finish()
		require.Equal(t, "ERR DUMP payload has an unsupported type: "+expected, executor.Do("restore", "k", "0", string(payload)))
	}
	executor.Require("exists k", "0")
}
