package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/verify"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const faultPhaseDuration = 6 * time.Second

// requiredEvents must each occur in some schedule, which shows that the workload still reaches them.
var requiredEvents = []string{
	"migration: success", "migration: cancelled", "reply MOVED", "reply UNKNOWNOUTCOME", "a watched transaction commits", "a scan completes",
	"a follower answers",
}

// schedule is one run of the cluster.
type schedule struct {
	*cluster
	workload *workload
	injector *injector
	migrator *migrator
	// checker is the client that loads and finally reads the data.
	checker *client
	// coldValues are written once, and make a slot larger than the cache.
	coldValues map[string]string
}

func runSchedule(seed uint64, _ string) {
	s := startSchedule(seed)
	s.workload.startClients(simulator.Choose(4, 6, 8))
	go s.injector.injectRandomFaults()
	if simulator.WithProbability(0.7) {
		go s.migrator.runMigrations()
	}
	s.injector.isPausing = true
	time.Sleep(faultPhaseDuration)
	s.stopFaults()
	s.checkMajorityServes()
	s.checkFinalState()
	s.printEvents()
}

// startSchedule chooses the settings, and returns once the cluster has its initial data.
func startSchedule(seed uint64) *schedule {
	world := simulator.NewWorld(seed)
	storeKiB := simulator.Choose[int64](64, 128, 1024)
	c := startCluster(world, storeKiB)
	c.Latency = simulator.ChooseDuration(20*time.Microsecond, 3*time.Millisecond)
	for _, m := range c.listMembers() {
		m.SyncLatency, m.ReadLatency = simulator.ChooseDuration(50*time.Microsecond, 3*time.Millisecond), simulator.ChooseDuration(time.Microsecond, time.Millisecond)
	}
	var groups []*group
	slots := slices.Concat(movingSlots, slices.Sorted(maps.Keys(fixedSlotOwners)))
	for id := simulator.Choose(slots...); len(groups) < 3; id = simulator.Choose(id, simulator.Choose(slots...)) {
		groups = append(groups, newGroup(fmt.Sprint("g", len(groups)), id))
	}
	s := &schedule{
		cluster: c, workload: newWorkload(c, groups), injector: newInjector(c), checker: newClient(c, maxClientCount-1),
		migrator: &migrator{cluster: c, results: map[api.Epoch]api.MigrationState{}}, coldValues: map[string]string{},
	}
	s.injector.enablePauses()
	c.Logf("seed %d: store %d KiB, latency %v, slots %d %d %d", seed, storeKiB, c.Latency, groups[0].slot, groups[1].slot, groups[2].slot)
	c.waitUntilHealthy()
	for _, id := range slots {
		s.loadColdValues(id, simulator.Choose(0, 10, 60))
	}
	for _, g := range groups {
		s.executeOperation(func() *operation {
			return &operation{group: g, form: plainForm, commands: [][]string{{"SET", anchorKey, "anchor"}}}
		})
	}
	return s
}

func (s *schedule) loadColdValues(id slot.ID, count int) {
	tag, command := findTag("cold", id), []string{"MSET"}
	for index := range count {
		key := fmt.Sprint(tag, index)
		s.coldValues[key] = expandValue(fmt.Sprintf("%s*200", key))
		if command = append(command, key, s.coldValues[key]); len(command) > 10 {
			s.executeCommand(command...)
			command = command[:1]
		}
	}
}

// executeCommand repeats an idempotent command outside the histories until it succeeds.
func (s *schedule) executeCommand(command ...string) (reply resp.Value) {
	id := slot.HashKey([]byte(command[1]))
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

// executeOperation sends new operations until one is executed.
func (s *schedule) executeOperation(makeOperation func() *operation) (o *operation) {
	s.waitUntil("a slot serves", func(context.Context) error {
		o = makeOperation()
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
		if victim != nil && simulator.WithProbability(0.5) {
			s.Logf("%s is killed and stays down", victim.Name)
			victim.downCount++
			victim.Process.Kill()
			killed = append(killed, victim)
			go s.trustDisksIfWitness(victim)
		}
	}
	for _, g := range s.workload.groups {
		s.executeOperation(func() *operation {
			return &operation{group: g, form: plainForm, commands: [][]string{{"INCRBY", counterKeys[0], "1"}}}
		})
	}
	s.waitUntilTrue("every request is answered", func() bool { return s.workload.runningCount == 0 })
	for _, m := range killed {
		m.downCount--
	}
}

// checkFinalState reads all keys, checks the histories, and compares the keys and replicas of the shards.
func (s *schedule) checkFinalState() {
	s.waitUntilTrue("the operator's last call ends", func() bool { return !s.migrator.isRunning })
	status := s.waitUntilHealthy()
	expectedKeys := slices.Collect(maps.Keys(s.coldValues))
	for _, g := range s.workload.groups {
		expectedKeys = append(expectedKeys, s.readGroup(g)...)
		if err := checkHistory(g.history); err != nil {
			s.fail("group %s in slot %d: %v", g.name, g.slot, err)
		}
	}
	slices.Sort(expectedKeys)
	for _, shard := range status.Shards {
		s.checkShardKeys(shard, slices.DeleteFunc(slices.Clone(expectedKeys), func(key string) bool { return !shard.Slots.Contains(slot.HashKey([]byte(key))) }))
	}
	s.checkColdValues()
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
	s.executeOperation(func() *operation {
		return &operation{group: g, form: plainForm, commands: [][]string{{"GETDEL", leaseKey}}}
	})
	for _, key := range groupKeys {
		read := s.executeOperation(func() *operation {
			return &operation{group: g, form: plainForm, commands: [][]string{makeReadCommand(key)}}
		})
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
		if !slices.Equal(keys, expectedKeys) || int(replies[0].Integer) != len(keys) {
			s.fail("shard %d has DBSIZE %d and the keys %v, expected %v", shard.ID, replies[0].Integer, keys, expectedKeys)
		}
		return nil
	})
}

func (s *schedule) checkColdValues() {
	keysBySlot := map[slot.ID][]string{}
	for key := range s.coldValues {
		id := slot.HashKey([]byte(key))
		keysBySlot[id] = append(keysBySlot[id], key)
	}
	for _, keys := range keysBySlot {
		for index, value := range s.executeCommand(append([]string{"MGET"}, keys...)...).Elements {
			if string(value.Bytes) != s.coldValues[keys[index]] {
				s.fail("%s has the value %s", keys[index], formatReply("", value))
			}
		}
	}
}
