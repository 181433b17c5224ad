package shard

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

// heldSlots holds the slot of the key "held".
var heldSlots = slot.NewSet(slot.HashKey([]byte("held")))

// fixedOwnership owns every slot and never migrates.
type fixedOwnership struct{ shard *Shard }

func (o fixedOwnership) LoadOwnership() error {
	o.shard.SetSlots(slot.NewFullSet(), slot.Set{})
	return nil
}
func (fixedOwnership) ApplyOwnershipEntry(uint64, hlc.Timestamp, []byte) any { return nil }
func (fixedOwnership) ObserveEffects(uint64, effects.Effects)                {}
func (fixedOwnership) StartLeading(*Leader)                                  {}
func (fixedOwnership) GetRetainedIndex() uint64                              { return math.MaxUint64 }
func (fixedOwnership) AwaitImport(slot.ID, time.Time)                        {}
func (fixedOwnership) ResolveOwnership(slot.Set) slot.Set                    { return slot.Set{} }
func (fixedOwnership) FindExportedSlots(time.Time) slot.Set                  { return slot.Set{} }

func startSingleReplica(t testing.TB) *Shard {
	return startSingleReplicaWith(t, func(fixed OwnershipMachine) OwnershipMachine { return fixed })
}

func startSingleReplicaWith(t testing.TB, wrapOwnership func(OwnershipMachine) OwnershipMachine) *Shard {
	return startConfiguredReplica(t, Config{}, wrapOwnership)
}

func startConfiguredReplica(t testing.TB, config Config, wrapOwnership func(OwnershipMachine) OwnershipMachine) *Shard {
	endpoint, directory := transporttest.StartEndpoint(t), t.TempDir()
	if config.Endpoint = endpoint; config.Store == nil {
		config.Store = storagetest.NewStore(t)
	}
	s := New(config)
	require.NoError(t, s.Open(wrapOwnership(fixedOwnership{s}), replica.Config{
		Directory: directory, Group: "test", Endpoint: endpoint, Peers: []string{endpoint.GetAddress()}, MayBootstrap: true,
	}))
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		require.NoError(t, replica.Destroy(directory, endpoint))
	})
	replicatest.WaitUntil(t, "the replica leads", s.IsLeader)
	return s
}

// submitCommand executes line without waiting for its commit future. An arrival in the past makes a held
// command return at once.
func submitCommand(t *testing.T, s *Shard, arrival time.Time, line string) (Result, string) {
	c, request, execute := prepareCommand(t, s, arrival, line)
	result := execute(c, request)
	return result, string(c.Reply.Bytes())
}

func prepareCommand(t *testing.T, s *Shard, arrival time.Time, line string) (*command.Context, *Request, func(*command.Context, *Request) Result) {
	args := bytes.Fields([]byte(line))
	definition, err := command.Lookup(args)
	require.NoError(t, err)
	id, hasKeys, err := definition.FindSlot(args)
	require.NoError(t, err)
	c := &command.Context{Reply: &resp.Writer{}}
	request := &Request{
		Slot: id, IsWrite: definition.Has(command.Write), FreesSpace: definition.Has(command.FreesSpace), Arrival: arrival,
		Run: func(c *command.Context) error { return c.Run(definition, args) },
	}
	execute := s.ExecuteOnShard
	if hasKeys {
		execute, request.Key = s.Execute, definition.AppendKeys(nil, args)[0]
	}
	return c, request, execute
}

func requireReply(t *testing.T, s *Shard, line, expected string) {
	t.Helper()
	result, reply := submitCommand(t, s, time.Now(), line)
	require.Equal(t, Executed, result.Status, line)
	require.Equal(t, Confirmed, result.CommitFuture.Wait(), line)
	require.Equal(t, expected, reply, line)
}

func requireRefused(t *testing.T, s *Shard, line string, expected Status) {
	t.Helper()
	result, reply := submitCommand(t, s, time.Now().Add(-MaxHold), line)
	require.Equal(t, expected, result.Status, line)
	require.Empty(t, reply, line)
}

func TestHoldDrainsWritesAndSparesReadsAndOtherSlots(t *testing.T) {
	s := startSingleReplica(t)
	inFlight, _ := submitCommand(t, s, time.Now(), "SET held 1")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	require.True(t, inFlight.CommitFuture.IsResolved())

	requireRefused(t, s, "SET held 2", NotLeader)
	requireReply(t, s, "GET held", "$1\r\n1\r\n")
	requireReply(t, s, "SET other 1", "+OK\r\n")
	s.GetLeader().HoldReads(heldSlots)
	requireRefused(t, s, "GET held", NotLeader)

	s.GetLeader().Release(heldSlots)
	requireReply(t, s, "INCR held", ":2\r\n")
}

func TestHoldDrainsAndHoldsScriptLoads(t *testing.T) {
	s := startSingleReplica(t)
	loadScript := func(digest string) Result {
		return s.ExecuteOnShard(&command.Context{Reply: &resp.Writer{}}, &Request{
			Arrival: time.Now().Add(-MaxHold),
			Run:     func(c *command.Context) error { return c.Host.StoreScript(digest, []byte("return 1")) },
		})
	}
	inFlight := loadScript("first")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	require.True(t, inFlight.CommitFuture.IsResolved())
	require.Equal(t, Executed, loadScript("first").Status)
	require.Equal(t, NotLeader, loadScript("second").Status)

	inTransaction := s.Execute(&command.Context{Reply: &resp.Writer{}}, &Request{
		Slot: slot.HashKey([]byte("other")), Arrival: time.Now().Add(-MaxHold),
		Run: func(c *command.Context) error {
			return command.Errorf("EXECABORT %s", c.Host.StoreScript("second", nil))
		},
	})
	require.Equal(t, NotLeader, inTransaction.Status)

	s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
	require.Equal(t, Executed, loadScript("second").Status)
}

func TestReadThatExpiresAKeyIsHeldLikeAWrite(t *testing.T) {
	s := startSingleReplica(t)
	requireReply(t, s, "SET held 1 EX 3600", "+OK\r\n")
	require.NoError(t, s.GetLeader().HoldWrites(t.Context(), heldSlots))
	c := &command.Context{Reply: &resp.Writer{}}
	result := s.tryExecute(c, &Request{Slot: slot.HashKey([]byte("held")), Run: func(c *command.Context) error {
		c.NowMillis += (2 * time.Hour).Milliseconds()
		c.Expire([]byte("held"))
		return nil
	}})
	require.Equal(t, statusHeld, result.Status)
}

type recordingWatcher struct{ keys []string }

func (w *recordingWatcher) Notify(key []byte) { w.keys = append(w.keys, string(key)) }

func TestStartedTagScanFollowsItsSlotWithoutTheHistory(t *testing.T) {
	s, id := startSingleReplica(t), slot.HashKey([]byte("held"))
	s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
	clear(s.history.lostAt) // A restart does that.
	for cursor, expected := range map[uint64]*slot.ID{0: nil, uint64(id)<<keyspace.PositionBits | 1: &id} {
		arguments := bytes.Fields(fmt.Appendf(nil, "SCAN %d MATCH {held}*", cursor))
		require.Equal(t, expected, s.FindMovedScanSlot(command.FindByFullName(arguments[0]), arguments))
	}
}

func TestLostSlotRedirectsAndNotifiesWatchersOnce(t *testing.T) {
	s := startSingleReplica(t)
	watcher := &recordingWatcher{}
	s.Execute(&command.Context{Reply: &resp.Writer{}}, &Request{
		Slot: slot.HashKey([]byte("held")), Arrival: time.Now(),
		Run: func(c *command.Context) error {
			s.Watch(c, []byte("held"), WatchModifications, watcher)
			s.Watch(c, []byte("{held}2"), WatchModifications, watcher)
			s.Watch(c, []byte("{held}3"), WatchModifications, watcher).Cancel()
			return nil
		},
	})
	requireReply(t, s, "SET held 1", "+OK\r\n")
	requireReply(t, s, "SET held 2", "+OK\r\n")
	s.SetSlots(slot.NewFullSet().Subtract(heldSlots), slot.Set{})
	s.GetLeader().waitForWatchNotifications(heldSlots)
	require.Equal(t, []string{"held", "{held}2"}, watcher.keys)
	requireRefused(t, s, "GET held", NotOwner)

	effects := effects.AppendPut(nil, slot.HashKey([]byte("held")), []byte("key"), nil)
	require.ErrorContains(t, stateMachine{s}.applyEffects(1, effects), "does not own")
}
