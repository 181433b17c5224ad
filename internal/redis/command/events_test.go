package command_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func describeEvents(e *commandtest.Executor) string {
	var events []string
	for put := range e.LastEffects.IterateOperations() {
		if keyspace.IsEventKey(put.Key) {
			for event := range keyspace.IterateEvents(put.Value) {
				events = append(events, string(bytes.Join(append([][]byte{[]byte(event.Name), event.Key}, event.Fields...), []byte(" "))))
			}
		}
	}
	return strings.ReplaceAll(strings.Join(events, ", "), "{t}", "")
}

func TestCommandsHaveTheEventsOfKeyspaceNotifications(t *testing.T) {
	e := commandtest.NewExecutor(t)
	e.Context.RecordsEvents = true
	// Each line is a command and its events. @ stands for the hash tag, and each command runs 1 ms after the previous one.
	for line := range strings.Lines(`SET @a 1 = set a
		SET @a ex IFEQ 1 = set a
		SET @a 1 NX =
		MSET @a 1 @b 2 = set a, set b
		DECR @a = incrby a
		APPEND @a 1 = append a
		SETEX @a 9 1 = set a, expire a
		GETEX @a PERSIST = persist a
		RENAME @a @b = rename_to b, rename_from a
		COPY @b @a = copy_to a
		EXPIRE @a -1 = del a
		SET @a 1 PX 1 = set a, expire a
		GET @a =
		LPUSH @a x y z = expired a, lpush a
		LMOVE @a @a LEFT RIGHT = lpop a, rpush a
		RPOPLPUSH @a @c = rpop a, lpush c
		LMPOP 1 @a right COUNT 5 = rpop a, del a
		SORT @c ALPHA STORE @a = sortstore a
		DEL @a @b @c @d = del a, del b, del c
		HSET @h f 1 g 2 = hset h f g
		HINCRBY @h f 1 = hincrby h f
		HDEL @h absent =
		HGETDEL @h FIELDS 1 g = hdel h g
		HPEXPIRE @h 1 FIELDS 1 f = hexpire h f
		HLEN @h =
		HLEN @h = hexpired h, del h
		HSETEX @h EX 9 FIELDS 2 f 1 g 2 = hset h f g
		SADD @s x y = sadd s x y
		SMOVE @s @u x = srem s x, sadd u x
		SINTERSTORE @u @s @absent = del u
		SPOP @s = spop s, del s
		ZADD @z GT CH 1 x 2 y = zadd z x y
		ZADD @z INCR 1 x = zincr z x
		GEOADD @g 1 1 x = zadd g x
		ZMPOP 1 @z MAX = zpopmax z
		ZREM @z x y = zrem z x y, del z
		XADD @x * f v = xadd x
		XGROUP CREATE @x group 0 = xgroup-create x
		ONCE @token 9 INCR @n = incrby n
		EVAL redis.call('INCR',KEYS[1])redis.pcall('LPUSH',KEYS[1],1)redis.call('DEL',KEYS[1]) 1 @n = incrby n, del n
		EVAL redis.call('INCR',KEYS[1])error() 1 @n =`) {
		commandLine, expected, _ := strings.Cut(line, " =")
		e.Context.NowMillis++
		reply := e.Do(strings.Fields(strings.ReplaceAll(commandLine, "@", "{t}"))...)
		require.Equal(t, strings.TrimSpace(expected), describeEvents(e), "%s, with the reply %s", commandLine, reply)
	}
}

func TestScriptWithTooManyEventsNamesEachKeyOnce(t *testing.T) {
	e := commandtest.NewExecutor(t)
	e.Context.RecordsEvents = true
	key := strings.Repeat("k", 4000)
	e.Do("EVAL", "for i = 1, 2000 do redis.call('INCR', KEYS[1]) end", "1", key)
	require.Equal(t, "overflow , change "+key, describeEvents(e))
}

func FuzzEvents(f *testing.F) {
	f.Add([]byte("\x04hset\x01h\x01\x01f"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for event := range keyspace.IterateEvents(encoded) {
			require.LessOrEqual(t, len(event.Key)+len(event.Fields), len(encoded))
		}
	})
}

func BenchmarkEvents(b *testing.B) {
	for _, commandLine := range []string{"SET {player}:name value", "HINCRBY {player}:items sword 1"} {
		for _, recordsEvents := range []bool{false, true} {
			b.Run(fmt.Sprint(strings.Fields(commandLine)[0], "/", recordsEvents), func(b *testing.B) {
				e, args := commandtest.NewExecutor(b), commandtest.ToArguments(strings.Fields(commandLine)...)
				e.Context.RecordsEvents = recordsEvents
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, e.Execute(args))
					e.Context.Reply.Reset()
				}
			})
		}
	}
}

func TestPartThatWasPreparedBeforeArchivingHasEvents(t *testing.T) {
	e := commandtest.NewExecutor(t)
	args := commandtest.ToArguments("SET", "{t}a", "1")
	set, _ := command.Lookup(args)
	for _, expected := range []string{"change a", "set a"} {
		require.NoError(t, e.RunOnSlot(slot.HashKey(args[1]), func() error {
			err := e.Context.Run(set, args)
			e.Context.WriteEvents()
			e.Context.PreparePart(keyspace.TransactionID{1}, &keyspace.PreparedPart{})
			return err
		}))
		require.Empty(t, describeEvents(e))
		e.Context.RecordsEvents = true
		require.NoError(t, e.RunOnSlot(slot.HashKey(args[1]), func() error { return e.Context.CommitPreparedPart(keyspace.TransactionID{1}) }))
		require.Equal(t, expected, describeEvents(e))
		e.Context.Reset()
	}
}

type feedHost struct{ command.Host }

func (feedHost) ReadChanges(request *command.ChangesRequest) (page command.ChangesPage, _ error) {
	for _, key := range commandtest.ToArguments("public:wallet", "public:name", "secret:wallet") {
		if request.IsSelected(key) {
			page.Lines = append(page.Lines, key)
		}
	}
	return page, nil
}

type publicReader struct{ command.Authorizer }

func (publicReader) Authorize(*command.Command, [][]byte) error { return nil }
func (publicReader) MayReadKey(key []byte) bool                 { return bytes.HasPrefix(key, []byte("public:")) }

func TestFeedHidesTheKeysThatItsUserMayNotRead(t *testing.T) {
	e := commandtest.NewExecutor(t)
	e.Context.Host, e.Context.User = feedHost{e}, publicReader{}
	require.Equal(t, "*2\r\n$0\r\n\r\n*1\r\n$13\r\npublic:wallet\r\n", string(e.DoRaw("CHANGES", "$", "MATCH", "*wallet")))
}
