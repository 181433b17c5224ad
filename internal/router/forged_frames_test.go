package router_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestForgedFramesWithholdNoMessageOfAScript(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, router.Config{})
	publisher, subscriber, source := r.connectClient(), r.connectClient(), slot.HashKey([]byte("a"))
	subscriber.callCommand("SUBSCRIBE c")
	forger := r.cluster.NewShardClient(r.cluster.FindLeader(0).ClientAddress)
	forged := wire.LogMessage{Slot: source, Position: math.MaxUint64, Channel: []byte("other")}
	_, err := forger.Execute(t.Context(), shardclient.Request{Mode: wire.ModeForward, Payload: forged.AppendField(nil)})
	require.NoError(t, err)
	publisher.requireExchange(publishCounter, ":1", publishCounter, ":2")
	requireDurationBelow(t, time.Second, func() { subscriber.requireReplies(formatMessage("c", "1"), formatMessage("c", "2")) })
}
