package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestSignatureOfATransactionDependsOnlyOnItsSetOfScripts(t *testing.T) {
	first, second := []byte("return 1"), []byte("return 2")
	single := ScriptSignature(0).AddQueuedScript(first)
	require.NotEqual(t, HashScript(first), single)
	require.NotEqual(t, single, single.AddQueuedScript(second))
	require.Equal(t, single, single.AddQueuedScript(nil).AddQueuedScript(first))
	require.Equal(t, single.AddQueuedScript(second), ScriptSignature(0).AddQueuedScript(second).AddQueuedScript(first))
}

func TestScriptThatWaitsForAMultiEntryWriteHasNoSharedPermit(t *testing.T) {
	s := startSingleReplica(t)
	finish := startMultiEntryWrite(t, s)
	isWaiting, result := make(chan struct{}, 1), make(chan Result)
	request := &Request{IsScript: true, IsWrite: true, Slot: heldSlot, Key: []byte("held"), Arrival: time.Now()}
	request.BeforeKeyWait = func() { isWaiting <- struct{}{} }
	request.Run = func(c *command.Context) error {
		s.scriptGates.observeWork(request, reportsPerSlice)
		record := c.Lookup(request.Key)
		c.SaveString(&record, []byte("scripted"))
		return nil
	}
	go func() { result <- s.Execute(&command.Context{Reply: &resp.Writer{}}, request) }()
	select {
	case <-isWaiting:
	case early := <-result:
		finish()
		t.Fatalf("the script has not waited for its key, and has the result %+v", early)
	}
	slotPermitCount, sharedPermitCount := s.scriptGates[slotLevel].permitCount.Load(), s.scriptGates[shardLevel].permitCount.Load()
	finish()
	require.Equal(t, Executed, (<-result).Status)
	require.EqualValues(t, 1, slotPermitCount)
	require.Zero(t, sharedPermitCount)
}
