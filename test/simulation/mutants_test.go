package simulation

import (
	"flag"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/mutationtest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

var measuresMutants = flag.Bool("measure-mutants", false, "run all of -schedules on each mutant, and count the failures")

// mutant removes a guard from the product.
type mutant struct {
	name string
	// profile is the one that finds it soonest.
	profile string
	// symptom is a part of the failure, so that no other bug passes for the mutant.
	symptom string
	edits   []edit
}

// edit replaces text that occurs once in a file below internal.
type edit struct{ file, original, replacement string }

const wrongAnswer, wrongScan, reordering, crash, outage = "no linearization", "a scan of", "a pipeline continued", "panic: ", "no progress"

var mutants = []mutant{
	{"a read that a write overtook is cached", "cache", wrongAnswer, []edit{{"storage/cache.go", "state.revision != revision ||", ""}}},
	{"a checkpoint does not outdate a read", "cache", wrongAnswer, []edit{{"storage/cache.go", "\t}\n\tstate.revision++\n\tif len(state.tombstones) >", "\t}\n\tif len(state.tombstones) >"}}},
	{"the end of a term aborts no command", "term end", crash, []edit{{"shard/leader.go", "l.overlay.Invalidate(id)", ""}}},
	{"an entry applies before the previous term ends", "term end", crash, []edit{{"shard/apply.go", "leader != nil && leader.hasEnded()", "leader != nil && false"}}},
	{"a term starts before the previous one ends", "watch", wrongAnswer, []edit{{"shard/apply.go", "previous.end()", ""}}},
	{"an aborted transaction commits", "cutover", crash, []edit{{"shard/execution.go", "x.blocker != nil || x.txn.IsAborted()", "x.blocker != nil"}}},
	{"an aborted spilled transaction continues", "spill end", crash, []edit{{"shard/spilled_commit.go", "x.request.Slot); x.txn.IsAborted()", "x.request.Slot); false"}}},
	{"a node waits for a missing table before it stops", "missing tables", outage, []edit{
		{"node/node.go", "context.AfterFunc(running, host.stopFetching)", ""}, {"raft/core/leader_term.go", " || n.applier.isIncomplete", ""},
	}},
	{"a partly committed command is redirected", "flush", wrongAnswer, []edit{{"shard/commit_future.go", "outcome != Confirmed && t.hasEarlierEffects", "false"}}},
	{"a command overtakes a dropped predecessor", "pipeline", reordering, []edit{
		{"server/batch_execution.go", "future.BlocksSuccessor()", "future.IsResolved() && false"},
		// This second guard would report an unknown outcome, which permits any order.
		{"server/reply_writer.go", "reply.route.kind != refusal.Subscription", "reply.route.kind != refusal.Subscription && false"},
	}},
	{"an overtaken command is redirected", "failover", reordering, []edit{{"server/reply_writer.go", "index < lastExecutedIndexes[reply.route.slot]", "index < 0"}}},
	{"a replica with a missing table serves while it stops", "missing tables", wrongAnswer, []edit{
		{"migration/staging/fetch.go", "a.config.Shard.GetReplica().Stop()", ""}, {"raft/core/leader_term.go", " || n.applier.isIncomplete", ""},
	}},
	{"a follower reuses a barrier for later input", "follower reads", wrongAnswer, []edit{{"server/connection.go", "c.client.followerReads.clearBarrier()", ""}}},
	{"a follower reads during an apply", "follower reads", wrongAnswer, []edit{{"storage/isolated_read.go", "lastIndex > t.isolation.index", "lastIndex > math.MaxInt"}}},
	{"a follower reads a spilled transaction", "follower reads", wrongAnswer, []edit{{"shard/follower_read.go", "state.HasUnappliedSpill ||", ""}}},
	{"a follower reads a lost slot", "follower reads", wrongAnswer, []edit{
		{"shard/follower_read.go", " || !s.OwnsSlot(r.Slot)", ""}, {"shard/follower_read.go", "!roles.owned.Contains(r.Slot) &&", "false &&"},
	}},
	{"watches outlive their term", "watch", wrongAnswer, []edit{
		{"shard/leader.go", "l.slots[id].watches.Load().notifyAll()", ""},
		{"shard/leader.go", "\tl.runSweeper()\n", "\tl.runSweeper()\n\tfor id := range l.slots { l.slots[id].watches.Load().notifyAll() }\n"},
	}},
	{"a scan sees the inside of a transaction", "scan", wrongScan, []edit{{"redis/keyspace/slot_counters.go", "t.Txn.DropOverwrittenWrites()", ""}}},
	{"a replica that lacks data discards its log and vote", "missing tables", outage, []edit{
		{"raft/core/stored_state.go", "d.isLogOnly && d.metadata.Membership.Version < clusterversion.Release030", "d.isLogOnly && clusterversion.Release030 > 0"},
	}},
	{"a leader that lacks data never hands over", "missing tables", outage, []edit{{"raft/core/log_only.go", "return n.applier.lacksData() &&", "return false &&"}}},
	{"a forwarded command overtakes a redirected command", "split pipeline", reordering, []edit{{"server/forwarding.go", "!w.barriers.WasRedirected(target.slot)", "true"}}},
	{"two transactions of a slot spill at once", "large writes", wrongAnswer, []edit{{"shard/spilled_commit.go", "\tx.waitForOlderSpilledCommit()\n", ""}}},
	{"a scan sees the inside of a spilled transaction", "scan", wrongScan, []edit{
		{"redis/keyspace/spilled_effects.go", "IterateFinalOperations()", "GetEffects().IterateOperations()"},
		{"redis/keyspace/spilled_effects.go", "t.Locks != nil && state.HasUnappliedSpill", "false"},
	}},
	{"the overlay's filter omits later writes", "", wrongAnswer, []edit{{"storage/overlay.go", "filter.addWrites(added)", "_ = added"}}},
	{"a scan passes the keys of newer layers", "", wrongAnswer, []edit{{"storage/iterator.go", "it.hasExclusiveRange, it.exclusiveEnd = true, end", "it.hasExclusiveRange, it.exclusiveEnd = true, it.upper"}}},
	{"a range delete hides no record on the disk", "", wrongAnswer, []edit{{"storage/cache.go", "FindCovering(key); isCovered {", "FindCovering(key); isCovered && false {"}}},
	{"a write overwrites a record of a checkpoint", "", "verification failed", []edit{{"storage/cache.go", "w.mutableSequence = w.sequence", "w.mutableSequence = w.sequence - 1"}}},
	{"a read barrier serves later input", "", wrongAnswer, []edit{{"server/connection.go", "c.client.followerReads.clearBarrier()", ""}}},
	{"a pipeline continues after a redirect", "", reordering, []edit{{"server/execute.go", "barred.Status != shard.Executed", "barred.Status == shard.Refused"}}},
	{"a transaction locks no watched key", "write skew", wrongAnswer, []edit{{"server/watch.go", "context.Expire([]byte(key))", "_ = key"}}},
	{"watches outlive a handoff", "watched cutover", wrongAnswer, []edit{{"shard/ownership.go", "leader.startWatchNotification(lost)", ""}}},
	{"a read of a lost write is confirmed", "lost entries", wrongAnswer, []edit{{"shard/committer.go", "c.hasFailed && b.effectBytes == 0", "false"}}},
	{"a running write passes a hold", "cutover", crash, []edit{{"shard/execution.go", "state.gate.Load() >= gateHoldWrites && x.multiEntryWrite == nil", "false"}}},
	{"a handoff holds no read", "handoff", wrongAnswer, []edit{{"shard/execution.go", "gate == gateHoldAll, ", ""}}},
	{"an export gets the events of a cancelled activity", "cancel", crash, []edit{{"migration/driver/export.go", "activity.Err() == nil &&", "x.lifetime.Err() == nil &&"}}},
	{"a prepared export needs no release", "cancel", "without its release", []edit{{"migration/protocol/preparation.go", "e.Spec.IsPrepared() && !e.IsReleased", "false"}}},
	{"an export releases the hold of its successor", "cancel", "does not own", []edit{{"migration/driver/export_hold.go", "other.gatesReleased != nil &&", "false &&"}}},
}

func (m mutant) apply(t *testing.T) mutationtest.Overlay {
	overlay := mutationtest.Overlay{}
	for _, e := range m.edits {
		require.NoError(t, overlay.Replace(simulator.GetSourcePath(e.file), e.original, e.replacement), m.name)
	}
	return overlay
}

func TestMutantsFitTheSource(t *testing.T) {
	for _, m := range mutants {
		m.apply(t)
	}
}

// TestMutants expects a schedule to fail with each mutant.
func TestMutants(t *testing.T) {
	extended.Require(t)
	// This fills the build cache, or each mutant would compile the standard library.
	buildSimulation(t, mutationtest.Overlay{})
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := m.apply(t)
			mutationtest.SkipIfUnchanged(t, slices.Collect(maps.Keys(overlay))...)
			var failures []scheduleResult
			runCount := 0
			runSchedules(buildSimulation(t, overlay), m.profile, *scheduleCount, min(runtime.GOMAXPROCS(0), 2), func(result scheduleResult) bool {
				isUnchecked := strings.Contains(result.trace, errSearchTooLarge.Error())
				if runCount++; result.err != nil && !isUnchecked && strings.Contains(result.describeFailure(), m.symptom) {
					failures = append(failures, result)
				}
				return failures == nil || *measuresMutants
			})
			require.NotEmpty(t, failures, "%s: none of %d schedules failed", m.name, runCount)
			summary, _, _ := strings.Cut(failures[0].describeFailure(), "\n")
			t.Logf("%s: %d of %d schedules failed, first seed %d: %.100s", m.name, len(failures), runCount, failures[0].seed, summary)
		})
	}
}
