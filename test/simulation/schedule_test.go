package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/verify"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	faultPhaseDuration = 6 * time.Second
	groupCount         = 3
)

// requiredEvents must each occur in some schedule, which shows that the workload still reaches them.
var requiredEvents = []string{
	"migration: success", "migration: cancelled", "migration: released", "reply MOVED", "reply UNKNOWNOUTCOME", "a watched transaction commits", "a scan completes", snapshotEvent,
	"a follower answers", "a cached key is invalidated",
}

// schedule is one run of the cluster.
type schedule struct {
	*cluster
	workload *workload
	injector *injector
	migrator *migrator
	// checker is the client that loads and finally reads the data.
	checker *client
}

func runSchedule(seed uint64, profileName string) {
	s := startSchedule(seed, profileName)
	runHooks(s.features, s, func(f feature) func(*schedule) { return f.start })
	s.workload.startClients()
	s.startFaults()
	if s.scenario != nil {
		s.scenario(s)
		s.stopFaults()
	} else {
		time.Sleep(faultPhaseDuration)
		s.stopFaults()
		s.checkMajorityServes()
	}
	s.checkFinalState()
	runHooks(s.features, s, func(f feature) func(*schedule) { return f.checkFinalState })
	runHooks(s.features, s, func(f feature) func(*schedule) { return f.replaceData })
	s.printEvents()
}

// startSchedule returns once the cluster has its initial data.
func startSchedule(seed uint64, profileName string) *schedule {
	world := simulator.NewWorld(seed)
	if resolved, err := filepath.EvalSymlinks(simulator.DirectoryAlias); resolved != simulator.DirectoryAlias {
		panic(fmt.Sprintf("%s resolves to %q, which differs between runs: %v", simulator.DirectoryAlias, resolved, err))
	}
	chosen, profileName := chooseSettings(profileName)
	world.Logf("seed %d, profile %q: store %d KiB, latency %v, slots %v", seed, profileName, chosen.storeKiB, chosen.networkLatency, chosen.groupSlots)
	c := startCluster(world, chosen)
	for _, f := range chosen.features {
		c.Logf("feature: %s", f.name)
		c.recordEvent("feature: " + f.name)
	}
	s := &schedule{
		cluster: c, injector: newInjector(c), checker: newClient(c, maxClientCount-1),
	}
	s.migrator = s.injector.migrator
	s.workload = &workload{cluster: c, injector: s.injector, coldValues: map[slot.ID]map[string]string{}}
	s.injector.enablePauses()
	c.waitUntilHealthy()
	for _, id := range dataSlots {
		tag, values := findTag("cold", id), map[string]string{}
		count := simulator.Choose(0, 10)
		if slices.Contains(s.groupSlots, id) {
			count = simulator.Choose(s.coldCounts...)
		}
		for index := range count {
			values[fmt.Sprint(tag, index)] = expandValue(fmt.Sprint(tag, index, "*200"))
		}
		s.workload.coldValues[id] = values
	}
	s.loadColdValues()
	for index, id := range s.groupSlots {
		g := newGroup(fmt.Sprint("g", index), id)
		s.workload.groups = append(s.workload.groups, g)
		s.executeOperation(g, "SET", anchorKey, "anchor")
	}
	return s
}

func (s *schedule) loadColdValues() {
	for _, id := range dataSlots {
		for _, command := range s.workload.listColdWrites(id) {
			s.executeCommand(command...)
		}
	}
}

// executeCommand repeats an idempotent command outside the histories until it succeeds.
func (s *schedule) executeCommand(command ...string) resp.Value {
	return s.executeOnSlot(slot.HashKey([]byte(command[1])), command)
}

func (s *schedule) executeOnSlot(id slot.ID, command []string) (reply resp.Value) {
	s.waitUntil(fmt.Sprintf("slot %d serves %s", id, command[0]), func(context.Context) error {
		conn := s.checker.connectToSlot(id)
		if conn == nil {
			return errors.New("no connection")
		}
		replies := s.checker.exchange(conn, command)
		if len(replies) == 0 || replies[0].Kind == resp.KindError {
			if delete(s.checker.routes, id); len(replies) > 0 {
				if address, isMoved := resp.ParseMoved(string(replies[0].Bytes)); isMoved {
					s.checker.routes[id] = s.findNode(address)
				}
			}
			return fmt.Errorf("%s returned %v", conn.node.Name, replies)
		}
		reply = replies[0].Value
		return nil
	})
	return reply
}

// executeOperation repeats a command on g until it is executed, and records each attempt.
func (s *schedule) executeOperation(g *group, command ...string) (o *operation) {
	s.waitUntil("a slot serves", func(context.Context) error {
		o = &operation{group: g, form: plainForm, commands: [][]string{command}}
		if conn := s.checker.connectToSlot(o.group.slot); conn == nil || !s.checker.sendPipeline(conn, o) {
			return fmt.Errorf("%v in slot %d returned %q", o, o.group.slot, o.reply)
		}
		return nil
	})
	return o
}

func (s *schedule) waitUntilTrue(description string, isMet func() bool) {
	s.waitUntil(description, func(context.Context) error {
		if !isMet() {
			return errors.New("it has not happened")
		}
		return nil
	})
}

func (s *schedule) startFaults() {
	s.injector.isStopped, s.injector.isPausing, s.migrator.isStopped = false, true, false
	go s.injector.injectRandomFaults()
	if s.migrates {
		go s.migrator.runMigrations()
	}
}

func (s *schedule) stopFaults() {
	s.Logf("the faults end")
	s.injector.isStopped, s.injector.isPausing, s.migrator.isStopped, s.workload.isStopping = true, false, true, true
	time.AfterFunc(10*progressTimeout, func() { s.fail("no progress: a request of the final checks is unanswered") })
	s.waitUntilTrue("the faults have healed", func() bool { return s.injector.activeCount == 0 })
}

// checkMajorityServes kills one replica of each shard, and requires writes to succeed. If a replica may have lost
// data or power, it is that one, because the others may then be unable to prove that they are current.
func (s *schedule) checkMajorityServes() {
	var killed []*member
	for shard, victim := range s.injector.victims {
		if !slices.ContainsFunc(append(damageFaults, powerFault), func(f fault) bool { return s.events["fault: "+f.name] }) {
			victim = s.leaders[shard]
		}
		if victim != nil && (killed == nil || s.spareCount == 0) && simulator.WithProbability(0.5) {
			s.Logf("%s is killed and stays down", victim.Name)
			victim.downCount++
			victim.Process.Kill()
			killed = append(killed, victim)
		}
	}
	s.requireWrites()
	for _, m := range killed {
		m.downCount--
	}
}

// requireWrites writes to each group.
func (s *schedule) requireWrites() {
	for _, g := range s.workload.groups {
		s.executeOperation(g, "INCRBY", counterKeys[0], "1")
	}
}

// checkFinalState reads all keys, checks the histories, and compares the keys and replicas of the shards.
func (s *schedule) checkFinalState() {
	s.waitUntilTrue("every request is answered", func() bool {
		for _, blocked := range s.workload.blockedPops {
			if blocked != nil {
				s.executeOperation(blocked.group, "RPUSH", blocked.commands[0][1], s.workload.makeValue())
			}
		}
		return s.workload.runningCount == 0
	})
	runHooks(s.features, s, func(f feature) func(*schedule) { return f.stop })
	if s.events[lostReplyEvent] || s.flushes {
		time.Sleep(3 * time.Second) // A forwarded request outlives its reply by a pause and a hold.
	}
	s.waitUntilTrue("the operator's last call ends", func() bool { return !s.migrator.isRunning })
	status := s.waitUntilHealthy()
	if s.flushes {
		s.loadColdValues()
	}
	expectedKeys := s.checkColdValues()
	for _, g := range s.workload.groups {
		expectedKeys = append(expectedKeys, s.readGroup(g)...)
		if err := checkHistory(g.history); err != nil {
			s.fail("group %s in slot %d: %v", g.name, g.slot, err)
		}
	}
	s.checkShards(status, expectedKeys)
}

// checkShards compares the keys of each shard with expectedKeys, and its replicas with each other.
func (s *schedule) checkShards(status api.ClusterStatus, expectedKeys []string) {
	slices.Sort(expectedKeys)
	for _, shard := range status.Shards {
		s.checkShardKeys(shard, slices.DeleteFunc(slices.Clone(expectedKeys), func(key string) bool { return !shard.Slots.Contains(slot.HashKey([]byte(key))) }))
	}
	s.waitUntil("the replicas are equal", func(ctx context.Context) error {
		migrations, err := s.admin.ListMigrations(ctx)
		if err != nil {
			return err
		}
		s.migrator.recordResults(migrations)
		report, err := verify.Run(ctx, s.admin, verify.Options{SettleTimeout: time.Second})
		return errors.Join(err, report.Check())
	})
}

// readGroup deletes the lease, adds a read of each key to the history of g, and returns the keys that exist.
func (s *schedule) readGroup(g *group) (storedKeys []string) {
	s.executeOperation(g, "GETDEL", leaseKey)
	for _, key := range groupKeys {
		read := s.executeOperation(g, makeReadCommand(key)...)
		if read.reply != nilReply && read.reply != formatArray(nil) {
			storedKeys = append(storedKeys, g.getStoredKey(key))
		}
	}
	return storedKeys
}

func (s *schedule) checkShardKeys(shard api.ShardStatus, expectedKeys []string) {
	s.waitUntil(fmt.Sprintf("shard %d lists its keys", shard.ID), func(context.Context) error {
		conn := s.checker.connectToNode(simulator.Choose(s.listReplicas(shard.ID)...))
		if conn == nil {
			return errors.New("no connection")
		}
		keys, err := s.checker.listKeys(conn, "*", "")
		replies := s.checker.exchange(conn, []string{"DBSIZE"})
		if err != nil || len(replies) == 0 || replies[0].Kind != resp.KindInteger {
			return fmt.Errorf("DBSIZE returned %v: %w", replies, err)
		}
		hasExpectedKeys, keyCount := slices.Equal(slices.DeleteFunc(slices.Clone(keys), s.isFeatureKey), expectedKeys), int(replies[0].Integer)
		if hasExpectedKeys && keyCount < len(keys) {
			// A key of a feature, such as a token of ONCE, may have expired before DBSIZE. The next attempt compares exactly again.
			if laterKeys, err := s.checker.listKeys(conn, "*", ""); err != nil || len(laterKeys) <= keyCount {
				return errors.Join(err, fmt.Errorf("DBSIZE is %d between listings of %d and %d keys", keyCount, len(keys), len(laterKeys)))
			}
		}
		if !hasExpectedKeys || keyCount != len(keys) {
			s.fail("shard %d has DBSIZE %d and the keys %v, expected %v", shard.ID, keyCount, keys, expectedKeys)
		}
		return nil
	})
}

// checkColdValues returns their keys.
func (s *schedule) checkColdValues() (allKeys []string) {
	for _, values := range s.workload.coldValues {
		keys := slices.Sorted(maps.Keys(values))
		if allKeys = append(allKeys, keys...); keys == nil {
			continue
		}
		for index, value := range s.executeCommand(append([]string{"MGET"}, keys...)...).Elements {
			if string(value.Bytes) != values[keys[index]] {
				s.fail("%s has the value %s", keys[index], formatReply("", value))
			}
		}
	}
	return allKeys
}
