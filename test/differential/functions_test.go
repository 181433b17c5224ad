//go:build extended

package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	libraryHeader = "#!lua name=other\n"
	walletLibrary = `#!lua name=wallet
local function scale(amount) return 2 * amount end
redis.register_function('Deposit', function(keys, args) return {redis.call('incrby', keys[1], scale(args[1])), #keys, #args} end)`
	readerLibrary = `#!LUA NAME=reader
server.register_function{function_name = 'read', flags = {'allow-oom', 'no-writes'}, description = 'Runs a command.',
	callback = function(keys, args) return redis.call(args[1], keys[1]) end}`
)

func TestFunctionsMatchValkey(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	addresses := []string{cluster.FindLeader(0).ClientAddress, cluster.StartRouter("--request-timeout", "30s").ClientAddress}
	for index, protocol := range []int{resp.Protocol2, resp.Protocol3} {
		valkey, slotkv := startValkey(t, protocol), dial(t, "tcp", addresses[index], protocol)
		const load, registration = "function|load|", "redis.register_function('f', function() end)"
		requireEqualReplies(t, valkey, slotkv, "flushall", "function|flush", "function|list", "fcall|deposit|0",
			load+walletLibrary, "function|list|withcode", load+readerLibrary, "function|list|libraryname|R*", "function|list|libraryname|x", "function|stats",
			"fcall|deposit|1|k|3|x", "fcall|DEPOSIT|1|k|4", "fcall_ro|deposit|1|k|1", "fcall_ro|read|1|k|get", "fcall|read|1|k|get", "fcall|read|1|k|incr",
			"fcall|read|x", "fcall|read|-1", "fcall|read|2|k", "fcall|read|2|a|b", "multi", "fcall|deposit|1|k|1", "exec",
			load+walletLibrary+" ", load+"replace|"+strings.Replace(walletLibrary, "2 *", "3 *", 1), "fcall|deposit|1|k|1", load+"x|y",
			load+"return 1", load+"#!lua", load+"#!lua\n", load+"#!lua name=a name=b\n", load+"#!lua x=1\n", load+"#!js name=a\n", load+"#!lua name=a-b\n",
			load+libraryHeader, load+libraryHeader+"redis.register_function('Deposit', function() end)",
			"function|list|libraryname", "function|list|x", "function|delete|absent", "function|flush|x", "function|kill",
			"function|restore|x", "function|restore|x|y", "command|getkeys|fcall|f|1|k",
		)
		// The texts of these errors differ.
		for _, line := range []string{
			load + libraryHeader + "(", load + libraryHeader + registration + registration, load + libraryHeader + "redis.call('ping')" + registration,
			load + libraryHeader + "while true do end", load + libraryHeader + "redis.register_function('f', 1)", load + libraryHeader + "x = 1 " + registration,
			load + libraryHeader + "redis.register_function('a b', function() end)", load + libraryHeader + "redis.register_function()",
			load + libraryHeader + "redis.register_function{function_name = 'f', callback = function() end, flags = {'x'}}",
			load + libraryHeader + "redis.register_function{function_name = 'f', callback = function() end, x = 1}", "eval|" + registration + "|0",
		} {
			for _, target := range []*connection{valkey, slotkv} {
				assert.True(t, strings.HasPrefix(string(target.execute(strings.Split(line, "|")...)), "-ERR "), line)
			}
		}
		dumpFunctions := func(source *connection) string {
			value, _, err := resp.ParseValue(source.execute("function", "dump"))
			require.NoError(t, err)
			return string(value.Bytes)
		}
		valkeyDump, slotkvDump := dumpFunctions(valkey), dumpFunctions(slotkv)
		requireEqualReplies(t, valkey, slotkv, "function|delete|wallet", "fcall|deposit|1|k|1", "function|list")
		require.Equal(t, "+OK\r\n", string(valkey.execute("function", "restore", slotkvDump, "replace")))
		require.Equal(t, "+OK\r\n", string(slotkv.execute("function", "restore", valkeyDump, "flush")))
		requireEqualReplies(t, valkey, slotkv, "fcall|deposit|1|k|1", "function|list|libraryname|wallet|withcode", "function|stats")
	}
}
