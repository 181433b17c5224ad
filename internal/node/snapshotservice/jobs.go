package snapshotservice

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// pollDuration is how long a poll waits for the end of a job or for an operation to relay.
	pollDuration = 100 * time.Millisecond
	probeTimeout = 10 * time.Second
	// maxJobs bounds the memory of the jobs, which is about 16 MiB each.
	maxJobs = 8
)

// job moves data between this replica and a backup, for as long as its client polls it.
type job struct {
	cancel    context.CancelFunc
	idleTimer *time.Timer
	done      chan struct{}
	relay     relayStore

	mutex sync.Mutex
	// status is what the next poll returns.
	status api.BackupJobStatus
}

func (j *job) updateStatus(update func(*api.BackupJobStatus)) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	update(&j.status)
}

func (j *job) addProgress(recordBytes int) {
	j.updateStatus(func(status *api.BackupJobStatus) { status.RecordBytes += int64(recordBytes) })
}

// openLocation fails unless the location has the ID file that the operator's command has seen there.
func openLocation(ctx context.Context, location api.BackupLocation) (objectstore.Store, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	store, err := objectstore.Open(location.Location)
	if err != nil {
		return nil, err
	}
	idName := archive.IDName
	if location.IsArchive {
		idName = changelog.IDName
	}
	id, err := store.Read(ctx, idName, 0, int64(len(location.ID))+1)
	if err == nil && (location.ID == "" || string(id) != location.ID) {
		err = fmt.Errorf("%s holds another backup", location.Path)
	}
	return store, err
}

func serveProbe(ctx context.Context, location api.BackupLocation) (obstacle string, _ error) {
	if _, err := openLocation(ctx, location); err != nil {
		return err.Error(), nil
	}
	return "", nil
}

func (s *Service) serveStartJob(_ context.Context, request api.BackupJobRequest) (string, error) {
	if request.Load != nil {
		if _, err := s.getLeader(request.Load.Shard); err != nil {
			return "", err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.lifetime.Err(); err != nil {
		return "", err
	} else if len(s.jobs) >= maxJobs {
		return "", transport.Errorf(transport.CodeUnavailable, "%s already runs %d backup jobs", s.endpoint.GetAddress(), maxJobs)
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	id, j := rand.Text(), &job{cancel: cancel, done: make(chan struct{}), relay: newRelayStore()}
	j.idleTimer = time.AfterFunc(idleTimeout, func() { s.removeJob(id) })
	s.jobs[id] = j
	s.runningJobs.Go(func() {
		defer close(j.done)
		defer cancel()
		err := s.runJob(ctx, j, request)
		j.updateStatus(func(status *api.BackupJobStatus) {
			if status.IsDone = true; err != nil {
				status.Error, status.IsPermanent = err.Error(), errors.Is(err, archive.ErrFenced) || errors.Is(err, errOutdatedCommand)
				status.IsShardFailure = errors.Is(err, errNotCommitted) || transport.HasCode(err, transport.CodeNotLeader) || ctx.Err() != nil
			}
		})
	})
	return id, nil
}

func (s *Service) runJob(ctx context.Context, j *job, request api.BackupJobRequest) (err error) {
	var store objectstore.Store = j.relay
	if request.Location != nil {
		if store, err = openLocation(ctx, *request.Location); err != nil {
			return err
		} else if request.Location.IsArchive {
			store = reportingStore{store, j}
		}
	}
	switch {
	case request.Tags != nil && request.Location != nil:
		return collectTags(ctx, j, store, *request.Tags)
	case request.Write != nil:
		return s.writeBackup(ctx, j, store, *request.Write)
	case request.Load != nil:
		return s.loadBackup(ctx, j, store, *request.Load)
	case request.Check != nil:
		totals, err := changelog.CheckPart(ctx, store, request.Check.Part, request.Check.Slots, j.addProgress)
		j.updateStatus(func(status *api.BackupJobStatus) { status.Totals = totals })
		return err
	}
	return errors.New("the job has none of write, check, load and tags")
}

func (s *Service) servePollJob(ctx context.Context, poll api.BackupJobPoll) (status api.BackupJobStatus, _ error) {
	s.mutex.Lock()
	j := s.jobs[poll.JobID]
	s.mutex.Unlock()
	if j == nil {
		return status, fmt.Errorf("%s has no backup job %q", s.endpoint.GetAddress(), poll.JobID)
	}
	j.idleTimer.Reset(idleTimeout)
	if poll.Result != nil {
		j.relay.deliverResult(*poll.Result)
	}
	var call relayedCall
	select {
	case call = <-j.relay.calls:
	case <-j.done:
	case <-time.After(pollDuration):
	case <-ctx.Done():
	}
	j.updateStatus(func(pending *api.BackupJobStatus) { status, *pending = *pending, api.BackupJobStatus{} })
	if status.Operation, status.PutData = call.operation, call.data; status.IsDone {
		s.removeJob(poll.JobID)
	}
	return status, nil
}

func (s *Service) serveCancelJob(_ context.Context, id string) (api.Empty, error) {
	s.removeJob(id)
	return api.Empty{}, nil
}

func (s *Service) removeJob(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if j := s.jobs[id]; j != nil {
		j.idleTimer.Stop()
		j.cancel()
		delete(s.jobs, id)
	}
}
