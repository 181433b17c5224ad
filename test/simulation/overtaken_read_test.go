package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The profile "cache" reaches the same state by chance, in about one of fifty schedules.
func init() {
	profiles["overtaken read"] = func(s *settings) {
		profiles["cache"](s)
		s.activities, s.clientCount, s.flushes = []activity{(*workload).overtakeFollowerRead}, 1, false
		s.rareShare, s.breakpointShare, s.minBreakpointPause, s.maxBreakpointPause = 0, 0, time.Second, 2*time.Second
		// A breakpoint starts a fault.
		s.faults = []fault{{"none", func(*injector, *member) {}}}
		s.networkLatency, s.readLatency = 100*time.Microsecond, 100*time.Microsecond
	}
}

// overtakeFollowerRead pauses a follower between a disk read and the caching of its result. Meanwhile the key is
// overwritten, checkpointed and evicted. Then the same follower reads it again.
func (w *workload) overtakeFollowerRead(writer *client, g *group) {
	reader := newClient(w.cluster, writer.index+1)
	reader.usesReplicas, writer.usesReplicas = true, false
	overwriteAndEvict := func() {
		if conn := writer.connectToSlot(g.slot); conn != nil {
			writer.sendPipeline(conn, &operation{group: g, form: plainForm, commands: [][]string{{"SET", stringKeys[0], w.makeValue()}}})
		}
		for range 4 {
			w.rewriteColdValues(writer, g)
		}
	}
	overwriteAndEvict()
	leader := w.lastLeader
	followers := slices.DeleteFunc(w.listReplicas(leader.shard), func(m *member) bool { return m == leader })
	conn, isOverwritten := reader.connectToNode(simulator.Choose(followers...)), make(chan struct{})
	if conn == nil {
		return
	}
	defer reader.disconnect(conn)
	// The read caches the records of its slot's state first.
	w.injector.breakpoint = breakpoint{conn.node, rand.IntN(12)}
	time.AfterFunc(100*time.Millisecond, func() {
		overwriteAndEvict()
		close(isOverwritten)
	})
	sendRead := func() {
		reader.sendPipeline(conn, &operation{group: g, form: plainForm, commands: [][]string{makeReadCommand(stringKeys[0])}})
	}
	sendRead()
	<-isOverwritten
	sendRead()
}
