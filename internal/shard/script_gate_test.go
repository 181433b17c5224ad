package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

func TestScriptGateReadsTheScriptOnlyAtEntry(t *testing.T) {
	var gates scriptGates
	request := &Request{IsScript: true, Script: []byte("return 1")}
	gates.enter(request)
	gates.observeWork(request, reportsPerSlice)
	clear(request.Script)
	gates.leave(request, Executed)
	require.Zero(t, gates[slotLevel].permitCount.Load())
	require.Zero(t, gates[shardLevel].permitCount.Load())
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
