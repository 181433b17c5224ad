package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScriptGateReadsTheScriptOnlyAtEntry(t *testing.T) {
	var gate scriptGate
	request := &Request{IsScript: true, Script: []byte("return 1")}
	gate.enter(request)
	gate.markLong(request)
	clear(request.Script)
	gate.leave(request, Executed)
	require.Zero(t, gate.permitCount.Load())
}
