// Package backup copies a live cluster to a directory or a bucket, and loads all or a part of that into
// a cluster with any number of shards. The nodes move the data; docs/backup.md describes the guarantees.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Summary totals the parts of a backup, or what a restore has selected of them.
type Summary struct {
	Directory  string    `json:"directory"`
	ClusterID  string    `json:"cluster_id"`
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	// CutAt is the commit timestamp of all slots. It is zero if they were read at different times.
	CutAt time.Time `json:"cut_at,omitzero"`
	// NoCutReason says why the backup that Create has just taken has no CutAt.
	NoCutReason string `json:"no_cut_reason,omitempty"`
	PartCount   int    `json:"part_count"`
	KeyCount    int64  `json:"key_count"`
	RecordBytes int64  `json:"record_bytes"`
	// FileBytes is the size of the backup's own files. Its other records are in the backups of Dependencies.
	FileBytes    int64    `json:"file_bytes"`
	Dependencies []string `json:"dependencies,omitempty"`
	// Tag is the hash tag that RestoreTag has restored.
	Tag string `json:"tag,omitempty"`
	// TagCount counts the tags of RestoreTags, and EmptyTagCount those of them that had no keys.
	TagCount      int `json:"tag_count,omitempty"`
	EmptyTagCount int `json:"empty_tag_count,omitempty"`
	// EmptyTags names the tags of EmptyTagCount, and SupersededTags those that a resumed restore has left to a later one.
	EmptyTags      []string `json:"empty_tags,omitempty"`
	SupersededTags []string `json:"superseded_tags,omitempty"`
	// IsArchive marks a restore to the time CutAt. A restore to UndoTime, if that is set, reverts it.
	IsArchive bool      `json:"is_archive,omitempty"`
	UndoTime  time.Time `json:"undo_time,omitzero"`
	// UndoWarning replaces UndoTime if the archive lacks that time after a restore of tags.
	UndoWarning string `json:"undo_warning,omitempty"`
	// A dry run of slots sets PresentKeyCount, and one of tags TagChanges.
	IsDryRun        bool        `json:"is_dry_run,omitempty"`
	PresentKeyCount int64       `json:"present_key_count,omitempty"`
	TagChanges      []TagChange `json:"tag_changes,omitempty"`
	// Refusal says why the restore of a dry run would fail without ReplacesKeys.
	Refusal string `json:"refusal,omitempty"`
	// RelayReason says why data has passed through this process, and is empty if none has.
	RelayReason string `json:"relay_reason,omitempty"`
}

// session is one command on one backup.
type session struct {
	Options
	// client is nil without a cluster.
	client   *admin.Client
	location objectstore.Location
	store    objectstore.Root
	manifest *archive.Manifest
	// damagedBases are those of an archive that the plan avoids.
	damagedBases []*changelog.DamagedBaseError
	// localTurns bounds the work whose data passes through this process.
	localTurns semaphore

	// probes holds a function for each node, which calls api.ProbeBackup once.
	probes      sync.Map
	relayOnce   sync.Once
	relayReason string
}

func newSession(client *admin.Client, options Options) (s *session, err error) {
	s = &session{Options: options.applyDefaults(), client: client}
	s.localTurns = make(semaphore, s.getLocalConcurrency())
	if s.location, err = (objectstore.Location{Path: options.Directory, S3: options.S3, RetryTimeout: s.StallTimeout}).Normalize(); err != nil {
		return nil, err
	}
	s.store, err = objectstore.Open(s.location)
	return s, err
}

// openSession is newSession for a complete backup, or for an archive at options.ToTime.
func openSession(ctx context.Context, client *admin.Client, options Options) (*session, error) {
	s, err := newSession(client, options)
	if err != nil {
		return nil, err
	}
	if s.isArchive() {
		s.manifest, err = s.planManifest(ctx)
		return s, err
	}
	s.manifest, err = archive.ReadManifest(ctx, s.store, options.Directory)
	if errors.Is(err, archive.ErrNoManifest) {
		if _, idErr := changelog.ReadArchiveID(ctx, s.store); idErr == nil {
			err = fmt.Errorf("%s is an archive and not a backup; 'slotkv restore' loads it with --to-time", options.Directory)
		}
	}
	if err != nil {
		return nil, err
	} else if target := findLinkedChain(ctx, s.location, s.manifest.ListDependencies()); target != "" {
		s.location.Path = target
		s.store, err = objectstore.Open(s.location)
	}
	return s, err
}

// awaitStatus retries a seed that is down, restarting or without a controller, and then the other seeds. Any other refusal is final.
func (s *session) awaitStatus(ctx context.Context) (status api.ClusterStatus, err error) {
	stallErr := clock.Retry(ctx, s.StallTimeout, retryInterval, func() error {
		status, err = s.client.GetStatus(ctx)
		if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || admin.IsControllerUnreachable(err) {
			return err
		}
		return nil
	})
	return status, cmp.Or(stallErr, err)
}

// summarize must not run concurrently with a job.
func (s *session) summarize() Summary {
	m := s.manifest
	summary := Summary{Directory: s.Directory, ClusterID: m.ClusterID, StartedAt: m.StartedAt, FinishedAt: m.FinishedAt, PartCount: len(m.Parts), RelayReason: s.relayReason}
	for _, part := range m.Parts {
		summary.KeyCount += part.KeyCount
		summary.RecordBytes += part.RecordBytes
		if summary.FileBytes += part.WrittenBytes; m.FormatVersion == 1 {
			summary.FileBytes += part.FileBytes
		}
	}
	summary.Dependencies, summary.CutAt = m.ListDependencies(), m.CutAt
	summary.IsArchive, summary.IsDryRun = s.isArchive(), s.IsDryRun
	return summary
}

// semaphore admits as many holders as its capacity.
type semaphore chan struct{}

func (s semaphore) acquire() (release func()) {
	s <- struct{}{}
	return func() { <-s }
}
