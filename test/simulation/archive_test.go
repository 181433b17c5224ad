package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	archiveDirectory = "archive"
	// maxLogicalLead bounds how far commit timestamps are ahead of the clock, which all simulated processes share.
	maxLogicalLead = 100 * time.Microsecond
	// maxConfirmationDelay covers a failed probe of the clocks and the next one.
	maxConfirmationDelay = 5 * time.Second
	restoredTimeCount    = 4
	maxScriptLoadCount   = 8
	// maxRestoredBytes ends the restores of a schedule. Each byte allocates several hundred, and there is no collector.
	maxRestoredBytes = 1 << 20

	pointInTimeEvent        = "an archive is restored to a time during the faults"
	archiveGapEvent         = "an archive has a gap"
	backlogLimitEvent       = "the log that the archive lacks exceeds its limit, and may be discarded"
	deadLogHolderMessage    = "replacing a dead replica whose log the archive may need"
	lostLogHolderEvent      = "the last replica with unarchived entries is replaced while its process is down"
	unconfirmedClockMessage = "leading with a clock that no majority has confirmed"
	prunedEvent             = "an archive is pruned"
	wrongArchive            = "the archive"
)

var (
	archiveOutageFault          = fault{"outage of the archive", (*injector).unmountArchive}
	unarchivedReplacementsFault = fault{"replacements without the archive", (*injector).replaceShardDuringOutage}
)

// archiveOperator archives throughout the faults, and finally restores random times of them.
type archiveOperator struct {
	backupOperator
	periods       backup.ArchivePeriods
	startedAt     time.Time
	restorable    []api.TimeRange
	restoredBytes int64
}

func init() {
	var operator archiveOperator
	useMovingSlot := func(s *settings) {
		s.useOneSlot(simulator.Choose(movingSlots...))
		s.faultInterval, s.migrates, s.coldCounts, s.readShare = 300*time.Millisecond, true, []int{10, 60}, 0.1
	}
	registerFeature(feature{
		name: "archive", share: 0.2, faults: []fault{archiveOutageFault},
		configure: func(s *settings) {
			disableZstd()
			s.flushes = false // The checks expect the cold values at every time.
			operator.periods = backup.ArchivePeriods{
				Retention: simulator.Choose(3*time.Second, time.Hour, time.Hour), BaseInterval: simulator.Choose(2*time.Second, time.Hour),
			}
		},
		profiles: map[string]func(*settings){
			"archive": func(s *settings) {
				useMovingSlot(s)
				s.faults = []fault{cutoverFault, transferFault, simulator.Choose(faults...)}
			},
			"archive outage": func(s *settings) {
				useMovingSlot(s)
				s.faults, s.migrates = []fault{archiveOutageFault, simulator.Choose(terminateFault, fullDiskFault, archiveOutageFault)}, simulator.WithProbability(0.7)
				s.generators, s.largeShare, s.thinkTime = selectGenerators("SET", "MSET", "RPUSH", "INCRBY"), 0.5, 30*time.Millisecond
				operator.periods.Retention = time.Hour
			},
			"replacements without the archive": func(s *settings) {
				s.enableFeature("spares")
				s.useOneSlot(movingSlots[0])
				s.faults, s.faultInterval, s.breakpointShare, s.migrates = []fault{unarchivedReplacementsFault}, 500*time.Millisecond, 0, false
				operator.periods.Retention = time.Hour
			},
			"pruned archive": func(s *settings) {
				useMovingSlot(s)
				s.faults, s.migrates = []fault{simulator.Choose(faults...)}, simulator.WithProbability(0.5)
				operator.periods.Retention = 2 * time.Second
			},
		},
		start: func(s *schedule) { operator.startArchive(s) },
		stop:  func(*schedule) { operator.stopArchive() },
		replaceData: func(*schedule) {
			operator.restoreRandomTimes()
			operator.checkTimeAfterRestores()
		},
		ownsKey: isSequenceKey,
		thresholds: map[string]map[string]string{
			"node/archiver": {
				"segmentInterval": "700 * time.Millisecond", "segmentTargetBytes": "16 << 10", "pollInterval": "100 * time.Millisecond",
				"minRetainedBytes": "16 << 10", "maxRetainedEntries": "1500", "baseTargetBytes": "16 << 10", "maxBaseDelay": "2 * time.Second",
			},
			"node/changelog": {
				"blockTargetBytes": "256", "blockLimitBytes": "1 << 10", "firstReadBytes": "64", "maxSkippedBytes": "256",
				"maxWindowBytes": "96 << 10", "outputGroupBytes": "256",
			},
		},
		pausedPackages: []string{"node/archiver"},
		requiredEvents: []string{pointInTimeEvent, prunedEvent},
		mutants: []mutant{
			{"a replay includes the changes after its time", "archive", wrongBackup, []edit{
				{"node/changelog/changes.go", " || timestamp > s.through", ""},
			}},
			{"a replay ignores range deletes", "archive", wrongArchive, []edit{
				{"node/changelog/window.go", "\t\t\tw.addTombstone(operation)\n", ""},
			}},
			{"a replay skips the log of a slot's later owners", "archive", wrongBackup, []edit{
				{"node/changelog/history.go", "if through > span.Start {", "if false {"},
			}},
			{"a segment that is cut short counts as complete", "archive outage", wrongBackup, []edit{
				{"node/archiver/coordinator.go", "\tp.addSegment(result)\n", "\tresult.Through.Index = max(result.Through.Index, closed.Index-1)\n\tp.addSegment(result)\n"},
			}},
			{"a restart forgets a change of ownership", "archive outage", wrongArchive, []edit{
				{"migration/protocol/archive.go", "s.store.PutRecord(formatChangeKey(index), encodeJSON(change))", ""},
			}},
			{"the log is truncated before it is archived", "archive outage", wrongArchive, []edit{
				{"migration/driver/ownership.go", "if d.isArchiveLogReleased.Load() {", "if true {"},
			}},
			{"a replacement removes the last replica with unarchived entries", "replacements without the archive", wrongArchive, []edit{
				{"node/controllerclient/members.go", "!node.IsDown {", "node.IsDown {"},
			}},
			{"the check of a replay requires ordered scripts", "archive", wrongArchive, []edit{
				{"node/archive/reader.go", "if group.Slot == storage.ScriptSlot {", "if false {"},
			}},
			{"a pause of the log makes its times inexact", "archive", wrongArchive, []edit{
				{"shard/sequencer.go", "\treading := clock.ReadPhysicalState()\n", "\treading := clock.ReadPhysicalState()\n" +
					"\treading.IsConfirmed = reading.IsConfirmed && reading.Time.GetDurationSince(q.lastTimestamp) < time.Second\n"},
			}},
			{"pruning deletes the log between a base and the horizon", "pruned archive", wrongArchive, []edit{
				{"node/changelog/prune.go", "!isListed || needed.After < after", "!isListed && after == 0"},
			}},
		},
	})
}

// disableZstd keeps repeated restores within the memory limit: there is no collector, and Pebble allocates an encoder
// of over 1 MB for each table. lowerThresholds supplies its body.
func disableZstd() { _ = storage.Options{} }

// unmountArchive does nothing during another outage.
func (*injector) unmountArchive(*member) {
	if os.Rename(archiveDirectory, "unmounted") == nil {
		time.Sleep(simulator.ChooseDuration(500*time.Millisecond, 6*time.Second))
		_ = os.Rename("unmounted", archiveDirectory) // After a failure, the archive never stops.
	}
}

// replaceShardDuringOutage requests the replacement of every replica of the shard of m.
func (i *injector) replaceShardDuringOutage(m *member) {
	if os.Rename(archiveDirectory, "unmounted") != nil {
		return
	}
	defer func() { _ = os.Rename("unmounted", archiveDirectory) }()
	for _, replica := range i.listReplicas(m.shard) {
		i.replaceReplica(replica)
		time.Sleep(simulator.ChooseDuration(2*time.Second, 3*time.Second))
	}
}

func (a *archiveOperator) startArchive(s *schedule) {
	a.schedule = s
	a.unconfirmedTermStarts = nil // The first terms of a healthy cluster excuse no inexact time.
	s.waitUntil("the archive starts", func(context.Context) error {
		_, err := backup.StartArchive(context.Background(), s.admin, chooseBackupOptions(archiveDirectory), a.periods)
		return err
	})
	a.startedAt = time.Now()
	go s.writeSequence()
	go a.loadScripts()
}

// loadScripts loads scripts whose digests are in random order, some of them repeatedly.
func (a *archiveOperator) loadScripts() {
	c := newClient(a.cluster, 0)
	for count := 0; count < maxScriptLoadCount && !a.workload.isStopping; count++ {
		c.exchangeOnSlot(simulator.Choose(dataSlots...), []string{"SCRIPT", "LOAD", fmt.Sprint("return ", rand.N(maxScriptLoadCount))})
		time.Sleep(simulator.ChooseDuration(50*time.Millisecond, 2*time.Second))
	}
}

// checkTimeAfterRestores reads a time whose log holds earlier restores, SCRIPT FLUSH and a repeated load.
func (a *archiveOperator) checkTimeAfterRestores() {
	if a.periods.Retention < time.Hour || a.events["fault: "+fullDiskFault.name] || a.restoredBytes > maxRestoredBytes {
		return
	}
	a.phase = "reading " + wrongArchive + " after restores"
	for _, command := range [][]string{{"SCRIPT", "LOAD", "return 0"}, {"SCRIPT", "FLUSH"}, {"SCRIPT", "LOAD", "return 0"}} {
		a.executeOnSlot(dataSlots[0], command)
	}
	a.restoreTime(time.Now().Add(maxLogicalLead), true)
}

// observeLogHolders records lostLogHolderEvent if the injector confirms the failure that line reports. A replica that was already
// down at the start of another's replacement excuses nothing, because that other one may have been the last running holder.
func (c *cluster) observeLogHolders(line string) {
	for _, m := range slices.Concat(c.nodes, c.spares) {
		switch {
		case m.downCount == 0:
		case strings.Contains(line, "starts to replace its replica"):
			m.wasDownAtReplacement = true
		case strings.HasPrefix(line, deadLogHolderMessage) && strings.Contains(line, m.peerAddress) && !m.wasDownAtReplacement:
			c.recordEvent(lostLogHolderEvent)
		}
	}
}

// stopArchive requires the archive to catch up, and to have every time that no exhausted limit or retention excuses.
func (a *archiveOperator) stopArchive() {
	a.waitUntilHealthy()
	stoppedAt := time.Now()
	a.waitUntil(wrongArchive+" has the present", func(ctx context.Context) error {
		report, err := backup.DescribeArchive(ctx, a.admin)
		if count := len(report.Restorable); err == nil && (count == 0 || report.Restorable[count-1].Last.Before(stoppedAt)) {
			return fmt.Errorf("its status is %+v", report)
		}
		return err
	})
	if a.periods.Retention < time.Hour {
		a.waitUntil(wrongArchive+" stops pruning", func(context.Context) error {
			_, err := backup.StopArchive(context.Background(), a.admin, backup.Options{})
			return err
		})
	}
	// A leader whose clock no peer has confirmed since its restart makes times inexact, but must leave no gap in the log.
	a.restorable, _ = backup.ListRestorableTimes(context.Background(), backup.Options{Directory: archiveDirectory, AllowsInexactTime: true})
	mayHaveGap := a.events["fault: "+fullDiskFault.name] || a.events[backlogLimitEvent] || a.events[lostLogHolderEvent]
	if len(a.restorable) == 0 || !mayHaveGap && len(a.restorable) > 1 {
		a.fail("%s has the times %v, expected one range", wrongArchive, a.restorable)
	} else if len(a.restorable) > 1 {
		a.recordEvent(archiveGapEvent)
	}
	if first := a.restorable[0].First; first.After(a.startedAt) {
		a.recordEvent(prunedEvent)
		if !mayHaveGap && time.Since(first) < a.periods.Retention {
			a.fail("%s starts at %v, expected a retention of %v", wrongArchive, first, a.periods.Retention)
		}
	}
	logged := a.restorable
	a.restorable, _ = backup.ListRestorableTimes(context.Background(), backup.Options{Directory: archiveDirectory})
	if !a.hasEndedProcess && !a.hasFeature("spares") {
		a.unconfirmedTermStarts = nil // Only a new process or a former spare may have an unconfirmed clock.
	}
	for _, r := range logged {
		a.checkInexactTimes(r, stoppedAt)
	}
	last := &a.restorable[len(a.restorable)-1]
	if last.First.Before(stoppedAt) {
		last.Last = stoppedAt
	}
}

// checkInexactTimes requires each part of logged that a.restorable lacks to have a leader term with an unconfirmed clock, and to
// end soon after healthyAt. The term may precede a part that pruning or a gap has shortened.
func (a *archiveOperator) checkInexactTimes(logged api.TimeRange, healthyAt time.Time) {
	first := logged.First
	for _, exact := range a.restorable {
		if exact.Last.Before(first) || first.After(logged.Last) {
			continue
		}
		isExplained := slices.ContainsFunc(a.unconfirmedTermStarts, func(start time.Time) bool {
			return start.Before(exact.First) && (first.Equal(logged.First) || start.Add(maxConfirmationDelay).After(first))
		})
		if exact.First.After(first) && (!isExplained || exact.First.After(healthyAt.Add(maxConfirmationDelay))) {
			a.fail("%s has inexact times from %v to %v; leaders with an unconfirmed clock started at %v", wrongArchive, first, exact.First, a.unconfirmedTermStarts)
		}
		first = exact.Last.Add(time.Microsecond)
	}
	if first.After(logged.Last) {
		return
	}
	// No exact range follows the rest, so its term is the only bound of its start.
	isExplained := slices.ContainsFunc(a.unconfirmedTermStarts, func(start time.Time) bool {
		return !start.After(logged.Last) && (first.Equal(logged.First) || start.Add(maxConfirmationDelay).After(first))
	})
	if !isExplained || logged.Last.After(healthyAt.Add(maxConfirmationDelay)) {
		a.fail("%s has inexact times from %v to %v; leaders with an unconfirmed clock started at %v", wrongArchive, first, logged.Last, a.unconfirmedTermStarts)
	}
}

// chooseTime prefers the time of a request, when entries are in flight.
func (a *archiveOperator) chooseTime() time.Time {
	r := simulator.Choose(a.restorable...)
	for range 20 {
		sentAt := simulator.Choose(simulator.Choose(a.workload.groups...).history...).calledAt
		chosen := sentAt.Add(simulator.ChooseDuration(10*time.Microsecond, 100*time.Millisecond)).Truncate(time.Microsecond)
		if !chosen.Before(r.First) && !chosen.After(r.Last) {
			a.recordEvent(pointInTimeEvent)
			return chosen
		}
	}
	return r.First.Add(rand.N(r.Last.Sub(r.First) + 1)).Truncate(time.Microsecond)
}

func describeTime(toTime time.Time) completedBackup {
	return completedBackup{archiveDirectory, toTime.Add(-maxLogicalLead), toTime.Add(time.Microsecond), &toTime, true}
}

// restoreRandomTimes restores all slots under further faults. The later restores are of slots or of tags, and some are undone.
func (a *archiveOperator) restoreRandomTimes() {
	a.phase = "reading " + wrongArchive
	var times []completedBackup
	for range restoredTimeCount {
		times = append(times, describeTime(a.chooseTime()))
		a.restoreTime(*times[len(times)-1].toTime, true)
	}
	a.restoreUnderFaults(times[0])
	current := times[0]
	for _, next := range times[1:] {
		a.phase = fmt.Sprintf("%s of %s to %v", wrongBackup, wrongArchive, next.toTime)
		undoTime := a.restoreTime(*next.toTime, false).UndoTime
		a.checkRestoredData(next)
		if a.restoredBytes > maxRestoredBytes {
			return
		}
		if a.periods.Retention < time.Hour || a.events["fault: "+fullDiskFault.name] || simulator.WithProbability(0.5) {
			current = next
			continue
		}
		a.phase = "after the undo of a restore from " + wrongArchive
		a.restoreTime(undoTime, false)
		a.checkRestoredData(current)
	}
}

func (a *archiveOperator) restoreTime(toTime time.Time, isDryRun bool) (summary backup.Summary) {
	options := chooseBackupOptions(archiveDirectory)
	options.ToTime, options.IsDryRun, options.Reloads = &toTime, isDryRun, true
	tagKeys := [][]byte{[]byte(formatSequenceKey(0)), []byte(formatSequenceKey(1))}
	for _, g := range a.workload.groups {
		for _, tag := range slices.Compact(slices.Sorted(maps.Values(g.tags))) {
			tagKeys = append(tagKeys, []byte(tag))
		}
	}
	usesTags := !isDryRun && simulator.WithProbability(0.5)
	a.waitUntil("a restore succeeds", func(context.Context) (err error) {
		if usesTags {
			summary, err = backup.RestoreTags(context.Background(), a.admin, tagKeys, options)
		} else {
			summary, err = backup.Restore(context.Background(), a.admin, options)
		}
		return err
	})
	if !isDryRun {
		a.restoredBytes += summary.RecordBytes
	}
	a.Logf("the restore has returned %+v", summary)
	return summary
}
