package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	// laterKey is written between the last backup and the restore.
	laterKey = "a:later"

	restoreEvent                = "a backup that ran under faults is restored"
	wrongBackup, partialRestore = "after the restore", "during the restore"
)

// completedBackup holds each slot at some instant between its two times.
type completedBackup struct {
	directory          string
	startedAt, endedAt time.Time
	// toTime is set for an archive.
	toTime *time.Time
	isCut  bool
}

// backupOperator takes full and incremental backups during the faults, and finally restores one under further faults.
type backupOperator struct {
	*schedule
	backups      []completedBackup
	attemptCount int
	isRunning    bool
}

func init() {
	var operator backupOperator
	registerFeature(feature{
		name: "backup", share: 0.2,
		// The checks expect the cold values in every backup.
		configure: func(s *settings) { s.flushes = false },
		profiles: map[string]func(*settings){"backup": func(s *settings) {
			s.useOneSlot(simulator.Choose(movingSlots...))
			s.faults = []fault{cutoverFault, transferFault, simulator.Choose(faults...)}
			s.faultInterval, s.migrates, s.coldCounts = 300*time.Millisecond, true, []int{10, 60}
		}},
		start: func(s *schedule) {
			operator = backupOperator{schedule: s, isRunning: true}
			go operator.takeBackups()
			go s.writeSequence()
		},
		stop:        func(s *schedule) { s.waitUntilTrue("the last backup ends", func() bool { return !operator.isRunning }) },
		replaceData: func(*schedule) { operator.restoreRandomBackup() },
		ownsKey:     isSequenceKey,
		thresholds: map[string]map[string]string{
			"node/archive":         {"minChunkBytes": "256", "packTargetBytes": "4 << 10", "partTargetBytes": "8 << 10"},
			"node/snapshotservice": {"batchTargetBytes": "1 << 10"},
		},
		pausedPackages: []string{"node/snapshotservice"},
		requiredEvents: []string{restoreEvent},
		mutants: []mutant{
			{"a backup copies a slot that is being imported", "backup", wrongBackup, []edit{
				{"operator/backup/create.go", "Intersect(info.Roles.Owned)", "Intersect(info.Roles.Owned.Union(info.Roles.Importing))"},
				{"node/snapshotservice/write_job.go", "!p.roles.Owned.ContainsAll(request.Slots)", "false"},
			}},
			{"a backup pins each shard by itself", "backup", brokenCut, []edit{
				{"operator/backup/create.go", "err := c.copyAtOneCut(ctx, &status); err != nil", "false"},
			}},
			{"a restore keeps the previous keys", "backup", partialRestore, []edit{
				{"redis/keyspace/restore.go", "t.deleteSlotRecords(operationRestore)", ""},
			}},
			{"a slot serves while a restore loads it", "backup", partialRestore, []edit{
				{"redis/keyspace/import_fence.go", "case !isFencedState(state),", "case state < restoreImporting, !isFencedState(state),"},
			}},
		},
	})
}

func (b *backupOperator) takeBackups() {
	for !b.workload.isStopping {
		_ = b.takeBackup(context.Background()) // The faults may outlast its stall timeout.
		time.Sleep(simulator.ChooseDuration(100*time.Millisecond, 2*time.Second))
	}
	b.isRunning = false
}

func chooseBackupOptions(directory string) backup.Options {
	return backup.Options{
		Directory: directory, IsRelayed: simulator.WithProbability(0.3), StallTimeout: 10 * time.Second, ReplacesKeys: true,
	}
}

func (b *backupOperator) takeBackup(ctx context.Context) error {
	b.attemptCount++
	options, startedAt := chooseBackupOptions(fmt.Sprint("backups/", b.attemptCount)), time.Now()
	if b.backups != nil && simulator.WithProbability(0.5) {
		options.BaseDirectory = simulator.Choose(b.backups...).directory
	}
	b.Logf("%s starts with the base %q", options.Directory, options.BaseDirectory)
	options.Concurrency, options.IsCutOptional = simulator.Choose(0, 1), true
	summary, err := backup.Create(ctx, b.admin, options)
	b.Logf("%s has ended: %v", options.Directory, err)
	if err == nil {
		b.backups = append(b.backups, completedBackup{options.Directory, startedAt, time.Now(), nil, summary.NoCutReason == ""})
	}
	return err
}

func (b *backupOperator) restoreRandomBackup() {
	if b.backups == nil {
		b.waitUntil("a backup of the healthy cluster succeeds", b.takeBackup)
	} else {
		b.recordEvent(restoreEvent)
	}
	b.restoreUnderFaults(simulator.Choose(b.backups...))
}

func (b *backupOperator) restoreUnderFaults(chosen completedBackup) {
	for _, id := range dataSlots {
		if keys := slices.Sorted(maps.Keys(b.workload.coldValues[id])); keys != nil {
			b.executeCommand(append([]string{"DEL"}, keys...)...)
		}
	}
	b.phase = partialRestore
	for _, g := range b.workload.groups {
		b.executeCommand("SET", g.getStoredKey(laterKey), "value")
	}
	b.isRunning = true
	go b.watchRestore(b.workload.groups[0])
	go b.repeatRestore(chosen)
	b.startFaults()
	for deadline := time.Now().Add(faultPhaseDuration); b.isRunning && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	b.stopFaults()
	b.waitUntilTrue("the restore succeeds", func() bool { return !b.isRunning && !b.migrator.isRunning })
	b.phase = wrongBackup + " of the " + chosen.directory
	b.checkRestoredData(chosen)
}

// repeatRestore does what the error message of an interrupted restore asks for.
func (b *backupOperator) repeatRestore(chosen completedBackup) {
	for b.isRunning {
		// A restore is short, so it would otherwise end before the first fault.
		time.Sleep(simulator.ChooseDuration(b.faultInterval/2, 2*b.faultInterval))
		options := chooseBackupOptions(chosen.directory)
		options.ToTime = chosen.toTime
		_, err := backup.Restore(context.Background(), b.admin, options)
		b.Logf("the restore of %s to %v has ended: %v", chosen.directory, chosen.toTime, err)
		b.isRunning = err != nil && !strings.Contains(err.Error(), "the previous restore of this backup is complete")
	}
}

// watchRestore requires the slot of g to have either laterKey and no cold value, or from some point on all cold values.
func (b *backupOperator) watchRestore(g *group) {
	c, coldKeys := newClient(b.cluster, 0), slices.Sorted(maps.Keys(b.workload.coldValues[g.slot]))
	count := slices.Concat([]string{"EXISTS", g.getStoredKey(laterKey)}, coldKeys)
	for isRestored := false; b.isRunning; time.Sleep(simulator.ChooseDuration(time.Millisecond, 20*time.Millisecond)) {
		conn := c.connectToSlot(g.slot)
		if conn == nil {
			continue
		}
		for _, reply := range c.exchange(conn, count) {
			switch {
			case reply.Kind == resp.KindError:
				c.recordError(&operation{group: g, commands: [][]string{count[:2]}}, string(reply.Bytes))
			case int(reply.Integer) == len(coldKeys):
				isRestored = true
			case reply.Integer != 1 || isRestored:
				b.fail("%s counts %d keys in slot %d, expected 1 and later %d", conn.node.Name, reply.Integer, g.slot, len(coldKeys))
			}
		}
	}
}

// checkRestoredData treats the restored keys of each group as the reply to a read that ran during the backup.
func (b *backupOperator) checkRestoredData(restored completedBackup) {
	status := b.waitUntilHealthy()
	expectedKeys := b.checkColdValues()
	for _, g := range b.workload.groups {
		b.executeCommand("DEL", g.getStoredKey(leaseKey)) // It may have expired since.
		read := &operation{group: g, form: transactionForm, calledAt: restored.startedAt, returnedAt: restored.endedAt, isUnordered: true}
		var replies []string
		for _, key := range slices.DeleteFunc(slices.Clone(groupKeys), func(key string) bool { return key == leaseKey }) {
			command := makeReadCommand(key)
			reply := formatReply(command[0], b.executeCommand(g.encodeCommand(command)...))
			read.commands, replies = append(read.commands, command), append(replies, reply)
			if reply != nilReply && reply != formatArray(nil) {
				expectedKeys = append(expectedKeys, g.getStoredKey(key))
			}
		}
		read.reply = formatArray(replies)
		// A write gets its timestamp before it commits, so a later read on a follower may still miss it.
		history := slices.DeleteFunc(slices.Clone(g.history), func(o *operation) bool {
			return restored.toTime != nil && o.isRead() && o.calledAt.After(restored.startedAt)
		})
		if err := checkHistory(append(history, read)); err != nil {
			b.fail("group %s in slot %d: %v", g.name, g.slot, err)
		}
	}
	if restored.isCut {
		b.checkSequence()
	}
	b.checkShards(status, expectedKeys)
}
