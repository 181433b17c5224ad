package recovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// limitedShard is one shard whose replicas have a host each. Its controllers are stopped, so only the replicas move the leader.
type limitedShard struct {
	*clustertest.Cluster
	t                     *testing.T
	leader, first, second *clustertest.Process
	client                *redis.Client
}

func startLimitedShard(t *testing.T, hardware simulator.Hardware, serverArgs ...string) *limitedShard {
	options := clustertest.Options{MachinesPerZone: 1, Hardware: &hardware, NodeArgs: serverArgs, ControllerArgs: serverArgs}
	s := &limitedShard{t: t, Cluster: clustertest.Start(t, options)}
	followers := s.FindFollowers(0)
	s.leader, s.first, s.second = s.FindLeader(0), followers[0], followers[1]
	s.client = redis.NewClient(&redis.Options{Addr: s.StartRouter().ClientAddress, PoolSize: 4096, MaxRetries: -1})
	t.Cleanup(func() { _ = s.client.Close() })
	require.NoError(t, s.client.Set(t.Context(), "large", strings.Repeat("v", 8<<10), 0).Err())
	s.Kill(s.ListControllers()...)
	return s
}

func (s *limitedShard) countElections() (count int) {
	for _, node := range s.ListNodes() {
		content, err := os.ReadFile(s.GetLogPath(node))
		require.NoError(s.t, err)
		count += strings.Count(string(content), "this replica became the leader")
	}
	return count
}

// loadResult holds the sorted latencies of the operations that have succeeded.
type loadResult struct {
	latencies   []time.Duration
	failedCount int
}

func (r loadResult) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percent/100]
}

// runLoad starts rate operations a second, whatever their latency.
func (s *limitedShard) runLoad(duration time.Duration, rate int, send func(context.Context) error) (result loadResult) {
	var operations sync.WaitGroup
	for index, startedAt := 0, time.Now(); index < int(duration.Seconds()*float64(rate)); index++ {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueAt))
		operations.Go(func() {
			if send(s.t.Context()) == nil {
				result.latencies = append(result.latencies, time.Since(dueAt))
			} else {
				result.failedCount++
			}
		})
	}
	operations.Wait()
	slices.Sort(result.latencies)
	s.t.Logf("%d a second: %d failed, median %v, p99 %v, longest %v",
		rate, result.failedCount, result.getPercentile(50), result.getPercentile(99), result.getPercentile(100))
	return result
}

func (s *limitedShard) writeValue(ctx context.Context) error {
	return s.client.Set(ctx, fmt.Sprint("key", rand.N(1000)), strings.Repeat("v", 1<<10), 0).Err()
}

// writeOrRead sends 100 KB a second to a follower at a rate of 200, and 800 KB to the clients.
func (s *limitedShard) writeOrRead(ctx context.Context) error {
	if rand.N(2) == 0 {
		return s.writeValue(ctx)
	}
	// Only the leader runs a script that may write.
	return s.client.Eval(ctx, "return redis.call('GET', KEYS[1])", []string{"large"}).Err()
}

func TestCongestedLeaderIsReplacedWithoutAFailedOperation(t *testing.T) {
	for name, isPeerDown := range map[string]bool{"three replicas": false, "two replicas": true} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			s := startLimitedShard(t, simulator.Hardware{LinkQueue: 3 * time.Second})
			if isPeerDown {
				s.Kill(s.first)
			}
			s.runLoad(3*time.Second, 200, s.writeOrRead)
			electionCount := s.countElections()
			s.GetHost(s.leader).LinkBytesPerSecond = 600 << 10
			time.AfterFunc(1500*time.Millisecond, func() { assert.Equal(t, electionCount+1, s.countElections(), "elections within 1.5 s") })
			result := s.runLoad(3*time.Second, 200, s.writeOrRead)
			require.Zero(t, result.failedCount)
			require.Less(t, result.getPercentile(100), 2*time.Second)
			require.Less(t, s.runLoad(3*time.Second, 200, s.writeOrRead).getPercentile(99), 50*time.Millisecond)
			require.Equal(t, electionCount+1, s.countElections())
		})
	}
}

func TestOverloadOfEqualMachinesCausesNoElection(t *testing.T) {
	for name, hardware := range map[string]simulator.Hardware{
		"processors":        {Cores: 1, Costs: simulator.ScaleCosts(100)},
		"stolen processors": {Cores: 1, Costs: simulator.ScaleCosts(50), StolenShare: 0.5},
		"links":             {LinkBytesPerSecond: 500 << 10, LinkQueue: 300 * time.Millisecond},
	} {
		for _, isPeerDown := range []bool{false, true} {
			simulator.RunSubtest(t, fmt.Sprint(name, ",isPeerDown=", isPeerDown), func(t *testing.T) {
				s := startLimitedShard(t, hardware)
				if isPeerDown {
					s.Kill(s.first)
				}
				electionCount := s.countElections()
				require.Zero(t, s.runLoad(3*time.Second, 50, s.writeValue).failedCount)
				require.Greater(t, s.runLoad(8*time.Second, 600, s.writeValue).getPercentile(50), 300*time.Millisecond, "the shard is overloaded")
				require.Equal(t, electionCount, s.countElections())
			})
		}
	}
}

// measureCatchUp returns the time until node has applied what the leader has now.
func (s *limitedShard) measureCatchUp(node *clustertest.Process) time.Duration {
	readAppliedIndex := func(p *clustertest.Process) int {
		fields, err := s.Admin.ReadInfo(s.t.Context(), p.ClientAddress, "raft")
		require.NoError(s.t, err)
		index, err := strconv.Atoi(fields["raft_applied_index"])
		require.NoError(s.t, err)
		return index
	}
	startedAt, expected := time.Now(), readAppliedIndex(s.leader)
	clustertest.WaitUntil(s.t, "the follower has caught up", func() error {
		if index := readAppliedIndex(node); index < expected {
			return fmt.Errorf("its applied index is %d, expected %d", index, expected)
		}
		return nil
	})
	return time.Since(startedAt)
}

// startStarvedShard lets the follower first apply about 650 writes a second, each with its record of deduplication.
func startStarvedShard(t *testing.T) *limitedShard {
	s := startLimitedShard(t, simulator.Hardware{Cores: 1, Costs: simulator.ScaleCosts(2)})
	host := s.GetHost(s.first)
	host.StolenShare, host.Costs.Apply = 0.6, 300*time.Microsecond
	return s
}

func TestLeaderWritesNoFasterThanANeededFollowerApplies(t *testing.T) {
	s := startStarvedShard(t)
	require.Zero(t, s.runLoad(4*time.Second, 1000, s.writeValue).failedCount, "the other follower suffices for a quorum")
	require.Greater(t, s.measureCatchUp(s.first), 2*time.Second)

	s.Kill(s.second)
	require.Zero(t, s.runLoad(3*time.Second, 500, s.writeValue).failedCount, "the follower keeps up")
	result := s.runLoad(10*time.Second, 1000, s.writeValue)
	require.Greater(t, len(result.latencies), 6000)
	require.Less(t, s.measureCatchUp(s.first), 2*time.Second)
}

func TestStarvedFollowerGetsFewerMessages(t *testing.T) {
	s := startStarvedShard(t)
	countPackets := func(p *clustertest.Process) int {
		sent, _ := s.GetHost(p).ReadLinkCounters()
		return sent.PacketCount
	}
	s.GetHost(s.first).BurstDuration, s.GetHost(s.first).Costs.Apply = 20*time.Millisecond, 0
	s.runLoad(4*time.Second, 500, s.writeValue)
	starvedCount, healthyCount := countPackets(s.first), countPackets(s.second)
	require.Less(t, s.runLoad(2*time.Second, 500, s.writeValue).getPercentile(99), 10*time.Millisecond)
	// Without pacing it would answer each append in the 40% of the time in which it runs.
	require.Less(t, countPackets(s.first)-starvedCount, (countPackets(s.second)-healthyCount)/3)
}

// A follower that synced each read by itself fell seconds behind, and took that input for the leader's heartbeats.
func TestFollowerWithASlowDiskKeepsUpWithItsSocket(t *testing.T) {
	// Under TLS, a read returns one message.
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, time.Hour))
	s := startLimitedShard(t, simulator.Hardware{}, "--tls-dir", auth.GetHostDirectory(directory, "127.0.0.1"), "--plaintext-clients")
	simulator.GetWorld().FindProgram(s.GetHandle(s.first).PID).SetSyncLatency(20 * time.Millisecond)
	s.runLoad(4*time.Second, 200, s.writeValue)
	s.Pause(s.leader)
	startedAt := time.Now()
	s.FindLeader(0, s.leader)
	require.Less(t, time.Since(startedAt), 2*time.Second)
}
