package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const wrongType = "WRONGTYPE Operation against a key holding the wrong kind of value"

// runScript runs lines of the form "command -> expected reply".
func runScript(executor *commandtest.Executor, script string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		commandLine, expected, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		executor.Require(commandLine, expected)
	}
}

// makeMembers returns count distinct strings of 40 bytes, in sorted order.
func makeMembers(first, count int) []string {
	members := make([]string, count)
	for index := range members {
		members[index] = fmt.Sprintf("member-%033d", first+index)
	}
	return members
}

// fill runs "name key member...", with each member repeated for a hash.
func fill(executor *commandtest.Executor, name, key string, members []string) {
	args := []string{name, key}
	for _, member := range members {
		if args = append(args, member); name == "hset" {
			args = append(args, member)
		}
	}
	executor.Do(args...)
}

func parseReply(t *testing.T, encoded []byte) resp.Value {
	value, length, err := resp.ParseValue(encoded)
	require.NoError(t, err)
	require.Equal(t, len(encoded), length)
	return value
}

func listStrings(value resp.Value) []string {
	texts := make([]string, len(value.Elements))
	for index, element := range value.Elements {
		texts[index] = string(element.Bytes)
	}
	return texts
}

func fetchStrings(t *testing.T, executor *commandtest.Executor, args ...string) []string {
	return listStrings(parseReply(t, executor.DoRaw(args...)))
}

func countOperations(executor *commandtest.Executor) (count int) {
	for group := range executor.LastEffects.IterateGroups() {
		count += group.OperationCount
	}
	return count
}

// requireNoData checks that only the slot's counters are left.
func requireNoData(t *testing.T, executor *commandtest.Executor, key string) {
	t.Helper()
	counts := executor.CountStorageKeys(key)
	delete(counts, "v")
	delete(counts, "h")
	require.Empty(t, counts)
}
