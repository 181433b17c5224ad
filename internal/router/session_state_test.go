package router

import (
	"log/slog"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/redis/script"
)

// A new field fails this test until it is listed. Before listing it as handed over, add it to exportSession and restoreSession.
func TestEachFieldOfASessionIsHandedOverOrListedAsLocal(t *testing.T) {
	for structType, fields := range map[reflect.Type]struct{ handedOver, local string }{
		reflect.TypeFor[connection](): {
			"socket identity input timer protocol role isRoleKnown principal releasePrincipal handshake maintenance transaction watches tracking subscriptions " +
				"shardChannelCount suspendedBlock",
			"router work parser isInputIncomplete barriers barriersAdvancedOffset clientDeadline overdueForwarding lastOverdueForwarding taskTimeout isTaskWrite pushes " +
				"taskDeadline isSubscribing isHandingOver idleSince isInputClosed isDraining isAborted",
		},
		reflect.TypeFor[queuedTransaction](): {"State payload isWrite needsLeader usesChannels hasRefusal keys memory scripts hasUncachedScript", "storedScripts"},
		reflect.TypeFor[watchSet]():          {"SlotBinding tokens isFailed isRejected needsRenewal memory", "referenceCount"},
	} {
		var names []string
		for index := range structType.NumField() {
			names = append(names, structType.Field(index).Name)
		}
		require.ElementsMatch(t, strings.Fields(fields.handedOver+" "+fields.local), names, "fields of %v", structType)
	}
}

func newUnconnectedRouter(t *testing.T) *Router {
	r, err := New(Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	return r
}

func TestHandoverKeepsTheLogicalClock(t *testing.T) {
	previous, next := newUnconnectedRouter(t), newUnconnectedRouter(t)
	timestamp := previous.shards.GetClock().AllocateTimestamp()
	require.True(t, previous.sendToSuccessor(&successor{send: next.Adopt}, nil, NoDescriptor))
	require.Equal(t, timestamp, next.shards.GetClock().GetLatest())
}

func TestSuccessorKeepsTheLatestReceiptOfAScript(t *testing.T) {
	var previous, next scriptCache
	body, hourAgo := []byte("return 1"), time.Now().Add(-time.Hour)
	handOverAge := func() time.Duration {
		for _, state := range previous.exportNewScripts() {
			next.importScript(state)
		}
		require.Len(t, next.scripts, 1)
		return time.Since(next.scripts[script.ComputeDigest(body)].receivedAt).Round(time.Hour)
	}
	previous.addScriptAt(body, hourAgo.Add(-2*time.Hour))
	require.Equal(t, 3*time.Hour, handOverAge())
	previous.addScriptAt(body, hourAgo.Add(-time.Hour))
	require.Equal(t, 2*time.Hour, handOverAge(), "after a client of the previous router has sent it again")
	next.addScript(body)
	previous.addScriptAt(body, hourAgo)
	require.Zero(t, handOverAge(), "after a client of the successor has sent it")
}

func TestRestoredBlockKeepsItsElapsedTimeDespiteAClockStep(t *testing.T) {
	encoded, err := msgpack.Marshal(sessionState{Protocol: 2, Blocked: &blockedState{StartedAt: time.Now().Add(time.Hour), Elapsed: time.Second}})
	require.NoError(t, err)
	var state sessionState
	require.NoError(t, msgpack.Unmarshal(encoded, &state))
	c := newConnection(newUnconnectedRouter(t))
	c.socket.OpenDescriptor(NoDescriptor, &net.TCPAddr{}, &net.TCPAddr{}, &c.router.memory)
	c.restoreSession(&state)
	defer c.releaseState()
	start := c.resumeBlock(nil)
	require.Equal(t, time.Second, c.work.now.Sub(start.timeoutStart))
}
