package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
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
