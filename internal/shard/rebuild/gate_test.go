package rebuild

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func startGates(t *testing.T, count int) (gates []*Gate) {
	var addresses []string
	for index := range count {
		endpoint := transporttest.StartEndpoint(t)
		addresses = append(addresses, endpoint.GetAddress())
		gates = append(gates, NewGate(endpoint, func() []string { return slices.Concat(addresses[:index], addresses[index+1:]) }))
	}
	return gates
}

func TestConcurrentSnapshotsStayWithinTheLimitOfTheirMachine(t *testing.T) {
	var admittedCount atomic.Int32
	var callers sync.WaitGroup
	for _, gate := range startGates(t, 8) {
		callers.Go(func() {
			for range 20 {
				if gate.Admit(t.Context(), 2) {
					admittedCount.Add(1)
					gate.BeginSnapshot()
					return
				}
			}
		})
	}
	callers.Wait()
	require.Positive(t, admittedCount.Load())
	require.LessOrEqual(t, int(admittedCount.Load()), MaxSnapshotsPerMachine)
}

func TestSnapshotOfTheGroupWithTheFewestVotersGoesFirst(t *testing.T) {
	gates := startGates(t, MaxSnapshotsPerMachine+2)
	var end func()
	for _, gate := range gates[2:] {
		require.True(t, gate.Admit(t.Context(), 3))
		end = gate.BeginSnapshot()
	}
	move, repair := gates[0], gates[1]
	require.False(t, move.Admit(t.Context(), 3))
	require.False(t, repair.Admit(t.Context(), 2))
	end()
	require.False(t, move.Admit(t.Context(), 3))
	require.True(t, repair.Admit(t.Context(), 2))
}
