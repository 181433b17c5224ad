package shardservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestLargeRequestReportsProgressWhileOthersAdvance(t *testing.T) {
	st := &stream{service: &Service{}}
	st.outputMemory.Budget = &membudget.Budget{}
	newCall := func(payloadBytes int) *call {
		return &call{stream: st, request: wire.Request{PayloadBytes: payloadBytes}}
	}
	reportsProgress := func(c *call) bool {
		st.output = nil
		c.reportProgress()
		return len(st.output) > 0
	}
	small, waiting, running := newCall(0), newCall(1<<20), newCall(1<<20)
	require.False(t, reportsProgress(waiting))

	running.hasProgress.Store(true)
	require.True(t, reportsProgress(running))
	require.True(t, reportsProgress(waiting), "another large request has worked")
	require.False(t, reportsProgress(waiting))

	running.prepareReply(&wire.Reply{ResultCount: 1})
	require.True(t, reportsProgress(waiting), "another large request has ended")
	require.False(t, reportsProgress(small))
}
