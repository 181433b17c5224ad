package command_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/command/commandtest"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// BenchmarkLargeCommands runs commands that read whole values of largeCount
// elements, before and after a checkpoint moves those from the cache to Pebble.
func BenchmarkLargeCommands(b *testing.B) {
	executor := commandtest.NewExecutor(b)
	members := makeMembers(0, largeCount)
	fill(executor, "hset", "{t}hash", members)
	fill(executor, "rpush", "{t}list", members)
	fill(executor, "sadd", "{t}a", members)
	fill(executor, "sadd", "{t}b", makeMembers(largeCount/2, largeCount))
	executor.Do("set", "{t}string", strings.Join(members, ""))
	for _, location := range []string{"cache", "pebble"} {
		for _, commandLine := range []string{
			"hgetall {t}hash", "hscan {t}hash 0 count 100", "lrange {t}list 0 -1", "lrange {t}list 0 99", "lpos {t}list x",
			"sintercard 2 {t}a {t}b", "sinter {t}a {t}b", "srandmember {t}a", "get {t}string", "bitcount {t}string", "bitpos {t}string 1",
		} {
			args := commandtest.ToArguments(strings.Fields(commandLine)...)
			b.Run(location+"/"+commandLine, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, executor.Execute(args))
					require.NoError(b, executor.Context.Reply.Drain(func([]byte) error { return nil }))
				}
			})
		}
		storagetest.Flush(b, executor.Store)
	}
}
