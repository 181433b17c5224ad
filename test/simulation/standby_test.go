package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/operator/standby"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	wrongStandby   = "the standby"
	promotionEvent = "a standby is promoted during the faults"
	switchEvent    = "a standby and its primary exchange their roles twice"
)

// standbyOperator runs a second cluster and two followers, which suffer the faults of auxiliary processes. It promotes that cluster
// during the faults, or switches to it at the end.
type standbyOperator struct {
	*schedule
	switches bool
	seeds    []string
	client   *admin.Client
	// promotedCut is zero until the promotion has ended.
	promotedCut time.Time
	gap         error
	loadsCode   bool
	codeLoads   []*codeLoad
}

func init() {
	var operator standbyOperator
	useProfile := func(switches bool) func(*settings) {
		return func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults, operator.switches = []fault{cutoverFault, simulator.Choose(faults...), simulator.Choose(faults...)}, switches
			s.faultInterval, s.migrates, s.coldCounts, s.readShare = 400*time.Millisecond, true, []int{10}, 0.1
		}
	}
	registerFeature(feature{
		name: "standby", share: 0.05,
		configure: func(s *settings) {
			s.enableFeature("archive")
			archiveRun.periods.Retention, operator.switches = time.Hour, simulator.WithProbability(0.4)
			operator.loadsCode = simulator.WithProbability(0.5)
		},
		profiles: map[string]func(*settings){
			"standby": useProfile(false), "switch": useProfile(true),
			"standby of all features": func(s *settings) {
				for _, name := range []string{"feed", "once", "streams"} {
					s.enableFeature(name)
				}
			},
			"standby of code": func(s *settings) {
				useProfile(false)(s)
				operator.loadsCode = true
			},
			"standby of trades": func(s *settings) {
				s.enableFeature(tradesFeature)
				profiles["trades"](s)
			},
		},
		addProcesses: operator.addProcesses,
		start:        func(s *schedule) { operator.createStandby(s) },
		replaceData: func(*schedule) {
			if operator.phase = wrongStandby; operator.switches {
				operator.checkSwitch()
			} else {
				operator.checkPromotion()
			}
		},
		thresholds:     map[string]map[string]string{"operator/standby": {"maxBatchBytes": "8 << 10"}},
		requiredEvents: []string{promotionEvent},
		mutants: []mutant{
			{"a standby applies changes beyond its cut", "standby", wrongStandby, []edit{
				{"redis/keyspace/standby.go", "err != nil || timestamp > cut", "err != nil || timestamp == 0"},
			}},
			{"a standby stages a change twice", "standby", wrongStandby, []edit{
				{"redis/keyspace/standby.go", "timestamp > previousThrough {", "true {"},
			}},
			{"the cut advances before its changes are staged", "standby", wrongStandby, []edit{
				{"operator/standby/follower.go", "\tvar changed slot.Set\n", "\tvar changed slot.Set\n\tearly := f.state\n\tearly.Cut = next.through\n\t_, _ = f.standby.storeState(ctx, early, nil)\n"},
			}},
			{"a standby ignores range deletes", "switch", wrongStandby, []edit{
				{"redis/keyspace/standby.go", "\t\tt.deleteCopiedRange(operation.Key, operation.Value)\n", ""},
			}},
			{"a standby lacks the decisions of trades", "standby of trades", wrongStandby, []edit{
				{"redis/keyspace/standby.go", " || k.keys.Lower[0] == decisionPrefix", ""},
			}},
			{"a promotion omits the catalog of its cut", "standby of code", wrongStandbyCode, []edit{
				{"operator/standby/roles.go", "c.applyCatalog(ctx, sealed.ID)", "ctx.Err()"},
			}},
			{"a cut lacks the revisions of the catalog", "standby of code", wrongStandbyCode, []edit{
				{"operator/standby/follower.go", "storeState(ctx, advanced, revisions)", "storeState(ctx, advanced, nil)"},
			}},
			{"a standby drops scripts", "standby of code", wrongStandbyCode, []edit{
				{"node/snapshotservice/standby.go", "len(request.Scripts) > 0 {", "false {"},
			}},
			{"a switch does not wait for the last writes", "switch", wrongStandby, []edit{
				{"operator/standby/roles.go", "f.state.Cut >= lastWrite })", "lastWrite > 0 })"},
			}},
			{"a demoted primary accepts writes", "switch", wrongStandby, []edit{
				{"shard/fence.go", "if r.AccessesWholeSlot {", "if r.AccessesWholeSlot || isStandby {"},
			}},
		},
	})
}

func (o *standbyOperator) addProcesses(c *cluster) {
	var controllers []string
	shardCount := simulator.Choose(1, 2, 2)
	configureProcess := func(m *member) node.ProcessConfig {
		config := c.configureProcess(m)
		config.ClusterName, config.Controllers = "standby", controllers
		return config
	}
	for index := range api.ReplicaCount {
		controllers = append(controllers, c.addProcess(fmt.Sprint("sc", index), func(ctx context.Context, m *member) error {
			return node.RunController(ctx, node.ControllerConfig{ProcessConfig: configureProcess(m), ShardCount: shardCount})
		}).peerAddress)
	}
	for index := range shardCount * api.ReplicaCount {
		o.seeds = append(o.seeds, c.addProcess(fmt.Sprint("sn", index), func(ctx context.Context, m *member) error {
			config := node.Config{ProcessConfig: configureProcess(m), Listen: m.clientAddress, MemoryBytes: c.storeKiB << 20, SlowThreshold: -1}
			config.Machine, config.Shard = m.Name, new(api.ShardID(index/api.ReplicaCount))
			return node.Run(ctx, config)
		}).clientAddress)
	}
	for index := range simulator.Choose(1, 2) {
		c.addProcess(fmt.Sprint("follower", index), func(ctx context.Context, m *member) error { return o.runFollower(ctx, c, m) })
	}
}

// runFollower tries both directions, so it follows whichever cluster is the primary.
func (o *standbyOperator) runFollower(ctx context.Context, c *cluster, m *member) error {
	first, second := admin.NewClient(o.seeds[0], o.seeds[1:]...), admin.NewClient(c.listSeeds()[0], c.listSeeds()[1:]...)
	for ; clock.Sleep(ctx, 200*time.Millisecond) == nil; first, second = second, first {
		if o.schedule == nil {
			continue
		}
		err := standby.Follow(ctx, first, second, func(err error) { c.Logf("%s is delayed: %v", m.Name, err) })
		if err != nil && strings.Contains(err.Error(), "create it again") {
			o.gap = err
		} else if !errors.Is(err, standby.ErrNoStandby) {
			c.Logf("%s has returned %v", m.Name, err)
		}
	}
	return nil
}

func (o *standbyOperator) createStandby(s *schedule) {
	archiveRun.startArchive(s)
	o.client = admin.NewClient(o.seeds[0], o.seeds[1:]...)
	s.waitUntil(wrongStandby+" is created", func(context.Context) error {
		_, err := standby.Create(context.Background(), o.client, chooseBackupOptions(archiveDirectory))
		return err
	})
	o.schedule = s
	go o.migrateSlots()
	go o.loadCode(func() bool { return o.workload.isStopping })
	if !o.switches {
		go o.promoteStandby()
	}
}

func (o *standbyOperator) migrateSlots() {
	for len(o.seeds) > api.ReplicaCount && !o.workload.isStopping {
		_, err := o.client.StartMigrations(context.Background(), slot.NewSet(o.groupSlots[0], 0), api.ShardID(simulator.Choose(0, 1)), api.PolicyThrottle)
		o.Logf("a migration of %s has returned %v", wrongStandby, err)
		time.Sleep(simulator.ChooseDuration(300*time.Millisecond, 2*time.Second))
	}
}

func (o *standbyOperator) promoteStandby() {
	time.Sleep(faultPhaseDuration - simulator.ChooseDuration(500*time.Millisecond, faultPhaseDuration))
	for o.promotedCut.IsZero() {
		report, err := standby.Promote(context.Background(), o.client, standby.PromoteOptions{})
		if o.Logf("the promotion has returned %+v, %v", report, err); err == nil {
			o.promotedCut = report.Cut
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// checkPromotion compares the standby with the primary, once that is restored to the cut and checked against its histories.
func (o *standbyOperator) checkPromotion() {
	o.waitUntilTrue("the promotion ends", func() bool { return !o.promotedCut.IsZero() })
	o.checkCode(o.client, o.promotedCut, o.promotedCut)
	if o.hasExcusedGap() || archiveRun.mayHaveGap && len(archiveRun.restorable) > 1 {
		return
	}
	archiveRun.restoreTime(o.promotedCut, false)
	archiveRun.checkRestoredData(describeTime(o.promotedCut))
	o.compareClusters()
	o.recordEvent(promotionEvent)
}

func (o *standbyOperator) hasExcusedGap() bool {
	if o.gap != nil && !archiveRun.mayHaveGap {
		o.fail("a follower has failed without an exhausted limit: %v", o.gap)
	}
	return o.gap != nil
}

// checkSwitch switches under further faults while a client writes, and then promotes the old primary once it has followed.
func (o *standbyOperator) checkSwitch() {
	o.faults = slices.DeleteFunc(o.faults, func(f fault) bool { return f.name == fullDiskFault.name })
	o.faults = append(o.faults, cutoverFault)
	key, isSwitched, acknowledgedCount := o.workload.groups[0].getStoredKey("a:switch"), false, 0
	isWriting := true
	go func() {
		for c := newClient(o.cluster, 0); !isSwitched; time.Sleep(5 * time.Millisecond) {
			if c.exchangeOnSlot(slot.HashKey([]byte(key)), []string{"ZADD", key, "GT", fmt.Sprint(acknowledgedCount + 1), "last"}).Kind == resp.KindInteger {
				acknowledgedCount++
			}
		}
		isWriting = false
	}()
	go o.loadCode(func() bool { return isSwitched })
	o.startFaults()
	time.AfterFunc(faultPhaseDuration/2, o.stopFaults)
	time.Sleep(simulator.ChooseDuration(100*time.Millisecond, time.Second))
	options := standby.SwitchOptions{Archive: backup.Options{Directory: "second archive"}, OnDelay: func(error) {}}
	// A demoted cluster refuses functions, but stores scripts for its own reads. A repeated switch may report no cut.
	scriptCut := time.Now()
	o.waitUntil("the switch succeeds", func(context.Context) error {
		report, err := standby.Switch(context.Background(), o.client, o.admin, options)
		if report.Cut.After(scriptCut) {
			scriptCut = report.Cut
		}
		if o.Logf("the switch has returned %v", err); err != nil && o.hasExcusedGap() {
			return nil
		}
		return err
	})
	time.Sleep(faultPhaseDuration / 2)
	isSwitched = true
	o.waitUntilTrue("the faults and the writer end", func() bool { return !isWriting && o.injector.activeCount == 0 && !o.migrator.isRunning })
	if o.hasExcusedGap() {
		return
	}
	o.checkCode(o.client, time.Now(), scriptCut)
	stored := o.executeOnCluster(o.client, "ZINCRBY", key, "0", "last")
	if text := string(stored.Bytes); text != fmt.Sprint(acknowledgedCount) && text != fmt.Sprint(acknowledgedCount+1) {
		o.fail("the new primary has write %s, and the old one has acknowledged %d", text, acknowledgedCount)
	}
	// The archive's checks allow no earlier flush, and other range deletes remove only records that no command reads.
	if simulator.WithProbability(0.3) {
		o.executeOnClusterSlot(o.client, o.groupSlots[0], "FLUSHALL")
	}
	for _, g := range o.workload.groups {
		o.executeOnCluster(o.client, "DEL", g.getStoredKey(simulator.Choose(groupKeys...)))
		o.executeOnCluster(o.client, "SET", g.getStoredKey(laterKey), "value")
	}
	writtenAt := time.Now()
	o.waitUntil("the old primary follows", func(ctx context.Context) error {
		report, err := standby.Describe(ctx, o.admin)
		if err == nil && report.Cut.Before(writtenAt) {
			return fmt.Errorf("its report is %+v, and the last gap %w", report, o.gap)
		} else if err == nil {
			_, err = standby.Promote(ctx, o.admin, standby.PromoteOptions{})
		}
		return err
	})
	o.compareClusters()
	o.recordEvent(switchEvent)
}

func (o *standbyOperator) executeOnCluster(client *admin.Client, words ...string) resp.Value {
	return o.executeOnClusterSlot(client, slot.HashKey([]byte(words[1])), words...)
}

func (o *standbyOperator) executeOnClusterSlot(client *admin.Client, id slot.ID, words ...string) (reply resp.Value) {
	o.waitUntil(fmt.Sprint("a cluster answers ", words), func(ctx context.Context) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		router := respclient.Router{Pool: &client.Pool, Routes: respclient.RouteTable{Seeds: client.ListSeeds()}}
		for _, shard := range status.Shards {
			if shard.Slots.Contains(id) && shard.Leader != "" {
				router.Routes.SetRoute(id, shard.Leader)
			}
		}
		return router.WithOwner(ctx, id, func(conn *respclient.Connection) error {
			replies, err := conn.DoPipeline(ctx, words)
			if err == nil && replies[0].Kind == resp.KindError {
				return respclient.ReplyError(replies[0].Bytes)
			} else if err == nil {
				reply = replies[0]
			}
			return err
		})
	})
	return reply
}

// dumpKeys returns the values of the keys without expiry.
func (o *standbyOperator) dumpKeys(client *admin.Client) map[string]string {
	dumps := map[string]string{}
	slots := slot.NewSet(append([]slot.ID{slot.Count - 2}, dataSlots...)...)
	for _, tag := range market.playerTags {
		slots.Add(slot.HashKey([]byte(tag)))
	}
	for id := range slots.All() {
		for _, listed := range o.executeOnClusterSlot(client, id, "CLUSTER", "GETKEYSINSLOT", fmt.Sprint(id), "10000").Elements {
			if key := string(listed.Bytes); o.executeOnCluster(client, "PTTL", key).Integer == -1 && !strings.HasSuffix(key, "}lease") {
				dumps[key] = string(o.executeOnCluster(client, "DUMP", key).Bytes)
			}
		}
	}
	return dumps
}

func (o *standbyOperator) compareClusters() {
	expected, actual := o.dumpKeys(o.admin), o.dumpKeys(o.client)
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if actual[key] != expected[key] {
			o.fail("the second cluster has %s = %.200q, and the first %.200q", key, actual[key], expected[key])
		}
	}
	if len(actual) != len(expected) || len(expected) == 0 {
		o.fail("the second cluster has the keys %v, and the first %v", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}
