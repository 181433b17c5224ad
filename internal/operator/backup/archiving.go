package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Defaults of ArchivePeriods.
const (
	DefaultRetention    = 7 * 24 * time.Hour
	DefaultBaseInterval = 24 * time.Hour
)

const (
	maxConcurrentCalls = 64
	// stopTimeout bounds the wait of a stop for the last changes, so that a broken archive can be stopped too.
	stopTimeout = 20 * time.Second
)

// ArchivePeriods are those of catalog.ArchiveTarget. Zero keeps the value of the archive's last start, or selects the default.
type ArchivePeriods struct{ Retention, BaseInterval time.Duration }

// inheritPeriods limits only the default base interval to the retention, because the log since the last base cannot be pruned.
func (p ArchivePeriods) inheritPeriods(last changelog.Periods) changelog.Periods {
	retention, given := cmp.Or(p.Retention, last.Retention, DefaultRetention), p.BaseInterval
	if last.GivenBaseInterval != nil {
		given = cmp.Or(given, *last.GivenBaseInterval)
	} else if last.BaseInterval != min(DefaultBaseInterval, last.Retention) {
		given = cmp.Or(given, last.BaseInterval)
	}
	return changelog.Periods{Retention: retention, BaseInterval: cmp.Or(given, min(DefaultBaseInterval, retention)), GivenBaseInterval: &given}
}

// ArchiveReport describes the archiving of a cluster.
type ArchiveReport struct {
	IsRunning           bool    `json:"is_running"`
	Directory           string  `json:"directory,omitempty"`
	RetentionSeconds    float64 `json:"retention_seconds,omitempty"`
	BaseIntervalSeconds float64 `json:"base_interval_seconds,omitempty"`
	// ArchiveCoverage is that of the whole cluster.
	api.ArchiveCoverage
	Shards []api.ArchiveStatus `json:"shards"`
	// Problems keep the present from becoming restorable.
	Problems []string `json:"problems"`
}

// StartArchive makes the cluster archive to options.Directory, or changes the settings and credentials of that archive.
// It returns once a time after the call is restorable.
func StartArchive(ctx context.Context, client *admin.Client, options Options, periods ArchivePeriods) (ArchiveReport, error) {
	s, err := newSession(client, options)
	if err != nil {
		return ArchiveReport{}, err
	}
	current, status, err := s.readArchiveTarget(ctx)
	if err != nil {
		return ArchiveReport{}, err
	} else if current.RunID != "" && current.Location.Path != s.location.Path {
		return ArchiveReport{}, fmt.Errorf("the cluster archives to %s; run 'slotkv archive stop' first", current.Location.Path)
	}
	last, err := changelog.ReadPeriods(ctx, s.store)
	if err != nil && periods.Retention == 0 {
		return ArchiveReport{}, err
	}
	if current.RunID != "" && (last.Retention != current.Retention || last.BaseInterval != current.BaseInterval) {
		last = changelog.Periods{Retention: current.Retention, BaseInterval: current.BaseInterval}
	}
	next := periods.inheritPeriods(last)
	target := catalog.ArchiveTarget{RunID: current.RunID, Location: s.location, Retention: next.Retention, BaseInterval: next.BaseInterval}
	if err := catalog.ValidateArchivePeriods(target.Retention, target.BaseInterval); err != nil {
		return ArchiveReport{}, err
	}
	target.ArchiveID, err = changelog.CreateArchive(ctx, s.store, status.ClusterID)
	if err == nil {
		err = s.probeArchive(ctx, status, target.ArchiveID)
	}
	if err == nil {
		err = changelog.WritePeriods(ctx, s.store, next)
	}
	if err != nil {
		return ArchiveReport{}, err
	} else if target.ArchiveID != current.ArchiveID {
		target.RunID = rand.Text()
	}
	if err := s.replaceArchiveTarget(ctx, current, target); err != nil {
		return ArchiveReport{}, err
	}
	report, err := s.waitUntilArchived(ctx, target, "archiving")
	if err != nil {
		return report, fmt.Errorf("archiving has started and continues, but nothing new is restorable yet; see 'slotkv archive status': %w", err)
	}
	return report, nil
}

// StopArchive archives the changes up to the call if it can, and then ends the archiving. It deletes nothing.
func StopArchive(ctx context.Context, client *admin.Client, options Options) (ArchiveReport, error) {
	s := &session{Options: options.applyDefaults(), client: client}
	target, _, err := s.readArchiveTarget(ctx)
	if err != nil || target.RunID == "" {
		return ArchiveReport{}, err
	}
	waitContext, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	report, err := s.waitUntilArchived(waitContext, target, "finishing")
	if err != nil {
		report.Problems = append(report.Problems, "the archive lacks the last changes before the stop")
	}
	report.IsRunning = false
	return report, s.replaceArchiveTarget(ctx, target, catalog.ArchiveTarget{})
}

// DescribeArchive asks the leader of each shard.
func DescribeArchive(ctx context.Context, client *admin.Client) (ArchiveReport, error) {
	s := &session{Options: Options{StallTimeout: retryInterval}.applyDefaults(), client: client}
	target, status, err := s.readArchiveTarget(ctx)
	if err != nil || target.RunID == "" {
		return ArchiveReport{}, err
	}
	losses := s.auditShards(ctx, status) // It precedes the reports, which include what it finds.
	report := s.collectShardReports(ctx, target, status)
	s.addCoverage(ctx, &report, status, losses)
	return report, nil
}

func (s *session) readArchiveTarget(ctx context.Context) (target catalog.ArchiveTarget, _ api.ClusterStatus, _ error) {
	status, err := s.awaitStatus(ctx)
	if err != nil {
		return target, status, err
	} else if !status.IsFormed {
		return target, status, errors.New("the cluster has not assigned its slots yet")
	}
	current, err := s.client.SyncCatalog(ctx)
	return catalog.Archive.DecodeValue(current.Catalog), status, err
}

func (s *session) replaceArchiveTarget(ctx context.Context, expected, target catalog.ArchiveTarget) error {
	_, err := admin.EditCatalog(ctx, s.client, catalog.Archive, s.StallTimeout, func(current catalog.ArchiveTarget) (catalog.ArchiveTarget, error) {
		if current != expected {
			return target, errors.New("another command has started or stopped the archive meanwhile; repeat this one")
		}
		return target, nil
	})
	return err
}

// probeArchive fails if a replica that answers cannot archive. One that is down reports its failures later.
func (s *session) probeArchive(ctx context.Context, status api.ClusterStatus, archiveID string) error {
	var replicas []api.NodeStatus
	for _, shard := range status.Shards {
		replicas = append(replicas, slices.DeleteFunc(slices.Clone(shard.Replicas), func(r api.NodeStatus) bool { return r.IsDown || r.IsUnresponsive })...)
	}
	return cmp.Or(concurrent.Map(replicas, maxConcurrentCalls, func(replica api.NodeStatus) error {
		address := replica.ClientAddress
		if _, err := callNode(ctx, s.client, address, api.GetMemberHealth, api.HealthRequest{}); err != nil {
			return nil
		}
		obstacle, _ := callNode(ctx, s.client, address, api.ProbeBackup, api.BackupLocation{Location: s.location, ID: archiveID, IsArchive: true})
		if obstacle != "" {
			return fmt.Errorf("node %s cannot read %s, which all nodes must share: %s", address, s.location.Path, obstacle)
		}
		return nil
	})...)
}

func (s *session) collectShardReports(ctx context.Context, target catalog.ArchiveTarget, status api.ClusterStatus) ArchiveReport {
	report := ArchiveReport{
		IsRunning: true, Directory: target.Location.Path,
		RetentionSeconds: target.Retention.Seconds(), BaseIntervalSeconds: target.BaseInterval.Seconds(),
	}
	shards := slices.DeleteFunc(slices.Clone(status.Shards), func(shard api.ShardStatus) bool { return shard.Slots.IsEmpty() && !shard.IsServing })
	report.Shards = concurrent.Map(shards, maxConcurrentCalls, func(shard api.ShardStatus) api.ArchiveStatus {
		archiving, _, err := admin.CallShardLeader(ctx, s.client, shard, api.GetArchiveStatus, shard.ID)
		if err != nil {
			archiving.Errors = []string{err.Error()}
		}
		if archiving.RunID != target.RunID {
			return api.ArchiveStatus{Shard: shard.ID, UnprotectedSlotCount: shard.SlotCount, Errors: archiving.Errors}
		}
		return archiving
	})
	for _, shard := range report.Shards {
		switch {
		case shard.RunID == "":
			report.Problems = append(report.Problems, fmt.Sprintf("shard %d does not report that it archives", shard.Shard))
		case shard.IsLagging():
			report.Problems = append(report.Problems, fmt.Sprintf("the archive lacks the last %.0f s of shard %d", shard.LagSeconds, shard.Shard))
		case shard.UnprotectedSlotCount > 0:
			report.Problems = append(report.Problems, fmt.Sprintf("%d slots of shard %d wait for a base", shard.UnprotectedSlotCount, shard.Shard))
		}
		for _, failure := range shard.Errors {
			report.Problems = append(report.Problems, fmt.Sprintf("shard %d: %s", shard.Shard, failure))
		}
	}
	return report
}

// auditShards omits the shards whose leaders do not answer.
func (s *session) auditShards(ctx context.Context, status api.ClusterStatus) map[api.ShardID][]api.ArchiveLoss {
	var mutex sync.Mutex
	lossesByShard := map[api.ShardID][]api.ArchiveLoss{}
	concurrent.Map(status.Shards, maxConcurrentCalls, func(shard api.ShardStatus) error {
		losses, _, err := admin.CallShardLeader(ctx, s.client, shard, api.AuditArchive, shard.ID)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			lossesByShard[shard.ID] = losses
		}
		return err
	})
	return lossesByShard
}

// addCoverage asks a node, because only the nodes must see the location. The owner of slot 0 has most of it cached.
func (s *session) addCoverage(ctx context.Context, report *ArchiveReport, status api.ClusterStatus, losses map[api.ShardID][]api.ArchiveLoss) {
	const maxAskedShards = 2
	shards := slices.DeleteFunc(slices.Clone(status.Shards), func(shard api.ShardStatus) bool { return !shard.IsServing })
	if index := slices.IndexFunc(shards, func(shard api.ShardStatus) bool { return shard.Slots.Contains(0) }); index > 0 {
		shards[0], shards[index] = shards[index], shards[0]
	}
	err := errors.New("no shard is serving")
	for _, shard := range shards[:min(len(shards), maxAskedShards)] {
		report.ArchiveCoverage, err = callNode(ctx, s.client, shard.Leader, api.GetArchiveCoverage, api.ArchiveCoverageRequest{Shard: shard.ID, Losses: losses})
		if err == nil {
			report.countGaps(status)
			return
		}
	}
	report.Problems = append(report.Problems, fmt.Sprintf("the restorable times are unknown; try 'slotkv archive times': %v", err))
}

// countGaps gives each shard at least the gaps that the location has in its slots, of which it may know nothing.
func (r *ArchiveReport) countGaps(status api.ClusterStatus) {
	slotsByShard := map[api.ShardID]slot.Set{}
	for _, shard := range status.Shards {
		slotsByShard[shard.ID] = shard.Slots
	}
	for i := range r.Shards {
		shard, count := &r.Shards[i], 0
		for _, gap := range r.Gaps {
			if gap.Slots.Overlaps(slotsByShard[shard.Shard]) {
				count++
				if count > shard.GapCount {
					shard.GapCount, shard.GapCause = count, fmt.Sprintf("%s, which the location lacks for slots %s", gap.TimeRange, gap.Slots)
				}
			}
		}
	}
}

// waitUntilArchived waits until all slots are restorable to a time after the call, by the clocks of the shards.
func (s *session) waitUntilArchived(ctx context.Context, target catalog.ArchiveTarget, phase string) (report ArchiveReport, _ error) {
	var requiredTime time.Time
	var last Progress
	for progressAt := time.Now(); ; {
		status, err := s.awaitStatus(ctx)
		if err != nil {
			return report, err
		}
		report = s.collectShardReports(ctx, target, status)
		progress, unprotectedCount, latestTime := Progress{Phase: phase}, 0, time.Time{}
		for _, shard := range report.Shards {
			unprotectedCount, progress.RecordBytes = unprotectedCount+shard.UnprotectedSlotCount, progress.RecordBytes+shard.BaseBytes
			if now := shard.ArchivedThrough.Add(time.Duration(shard.LagSeconds * float64(time.Second))); now.After(latestTime) {
				latestTime = now
			}
		}
		requiredTime = cmp.Or(requiredTime, latestTime)
		// The new owners of a shard's former slots make the present restorable, even if it still has a backlog.
		hasBacklog := func(shard api.ArchiveStatus) bool {
			return shard.HasUnarchivedSpans && shard.ArchivedThrough.Before(requiredTime)
		}
		if unprotectedCount == 0 && !slices.ContainsFunc(report.Shards, hasBacklog) {
			s.addCoverage(ctx, &report, status, s.auditShards(ctx, status))
		}
		if count := len(report.Restorable); count > 0 && !report.Restorable[count-1].Last.Before(requiredTime) {
			s.OnProgress(Progress{phase, 1, progress.RecordBytes})
			return report, nil
		}
		progress.Fraction = 0.99 * max(1-float64(unprotectedCount)/slot.Count, 0)
		s.OnProgress(progress)
		if progress != last {
			last, progressAt = progress, time.Now()
		} else if time.Since(progressAt) > max(s.StallTimeout, maxArchivingDelay) {
			return report, errors.Join(fmt.Errorf("the archive has made no progress for %s", time.Since(progressAt).Round(time.Second)), report.Check())
		}
		if err := clock.Sleep(ctx, archivePollInterval); err != nil {
			return report, err
		}
	}
}

// Check returns an error with one line for each problem.
func (r ArchiveReport) Check() (err error) {
	for _, problem := range r.Problems {
		err = errors.Join(err, errors.New(problem))
	}
	return err
}
