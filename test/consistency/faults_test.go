//go:build extended

package consistency

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos/injector"
)

// startCluster starts the cluster, with an injector of all faults but those of clocks, which the lease check cannot follow.
func (e *experiment) startCluster() {
	e.injector = &injector.Injector{
		Cluster: e.cluster.Cluster, Network: e.cluster.Network, Client: e.cluster.Admin, SuspendWrites: e.suspendWrites,
		MaxDurations: []time.Duration{300 * time.Millisecond, 2 * time.Second, 2 * time.Second, 6 * time.Second},
		// Every client already sends some requests to random nodes.
		ProbeNodes: func(context.Context, []*clustertest.Process, ...injector.Probe) func() { return func() {} },
		OnFault: func(fault injector.Record) {
			e.faultCount.Add(1)
			e.t.Logf("%v: %s on %s", fault.StartedAt.Sub(e.start).Round(time.Millisecond), fault.Name, fault.Detail)
		},
	}
	err := e.injector.Prepare(slices.DeleteFunc(injector.ListFaultNames(), func(name string) bool { return strings.HasPrefix(name, "clock-") }), true)
	require.NoError(e.t, err)
	e.cluster.StartAll()
	e.injector.GetStatus, err = injector.WatchStatus(e.context, e.cluster.Admin)
	require.NoError(e.t, err)
}

// suspendWrites leaves nodes only reads, because an uncommitted write would delay them and so hide a stale reply.
func (e *experiment) suspendWrites(nodes []*clustertest.Process) (resume func()) {
	for _, node := range nodes {
		if node.Shard != localcluster.NoShard {
			e.readOnlyNodes.Store(node.ClientAddress, true)
		}
	}
	return func() {
		for _, node := range nodes {
			e.readOnlyNodes.Delete(node.ClientAddress)
		}
	}
}

func (e *experiment) injectFaults(random *rand.Rand, duration time.Duration) {
	end := e.getTime() + duration
	require.NoError(e.t, e.injector.InjectUntil(e.context, random, func() bool { return e.getTime() >= end }))
	require.NoError(e.t, e.cluster.CheckRunning(e.cluster.Processes))
}
