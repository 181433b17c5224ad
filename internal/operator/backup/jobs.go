package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// nodeError is a failure that another attempt or another replica may not have.
type nodeError struct{ error }

func (e nodeError) Unwrap() error { return e.error }

func isNodeError(err error) bool {
	_, isNodeError := errors.AsType[nodeError](err)
	return isNodeError && !admin.IsPermissionDenied(err)
}

// jobError is a failure that a node has reported for its job.
type jobError struct{ error }

var errStalled = errors.New("has made no progress")

func callNode[Request, Response any](
	ctx context.Context, client *admin.Client, address string, method transport.Method[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := admin.CallNode(ctx, client, address, method, request)
	if err != nil {
		return response, nodeError{err}
	}
	return response, nil
}

// probeNode returns the location if the node at address can reach the backup, and nil if its jobs must be relayed.
func (s *session) probeNode(ctx context.Context, address string) (*api.BackupLocation, error) {
	location := &api.BackupLocation{Location: s.location, ID: s.manifest.ID, IsArchive: s.isArchive()}
	reason := "--relay is set"
	if location.ID == "" {
		reason = "the backup has format version 1"
	} else if !s.IsRelayed {
		probe, _ := s.probes.LoadOrStore(address, sync.OnceValues(func() (string, error) {
			return callNode(ctx, s.client, address, api.ProbeBackup, *location)
		}))
		obstacle, err := probe.(func() (string, error))()
		if err != nil {
			s.probes.Delete(address)
			return nil, err
		} else if obstacle == "" {
			return location, nil
		}
		reason = fmt.Sprintf("node %s cannot read the backup: %s", address, obstacle)
	}
	s.relayOnce.Do(func() { s.relayReason = reason })
	return nil, nil
}

// awaitTurn is probeNode, and then waits until this process can relay another job if it must.
func (s *session) awaitTurn(ctx context.Context, address string) (location *api.BackupLocation, release func(), err error) {
	if location, err = s.probeNode(ctx, address); location != nil || err != nil {
		return location, func() {}, err
	}
	return nil, s.localTurns.acquire(), nil
}

// runJob runs a job on the node at address, and passes each status to observe.
func (s *session) runJob(ctx context.Context, address string, request api.BackupJobRequest, observe func(api.BackupJobStatus)) error {
	return s.runJobWith(ctx, address, request, observe, func(ctx context.Context, operation api.ObjectOperation, data []byte) (*api.ObjectResult, error) {
		return s.relayOperation(ctx, operation, data, request.Write != nil)
	})
}

// runJobWith is runJob with another handler for the job's operations.
func (s *session) runJobWith(
	ctx context.Context, address string, request api.BackupJobRequest, observe func(api.BackupJobStatus),
	handleOperation func(context.Context, api.ObjectOperation, []byte) (*api.ObjectResult, error),
) (err error) {
	var poll api.BackupJobPoll
	if poll.JobID, err = callNode(ctx, s.client, address, api.StartBackupJob, request); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
			defer cancel()
			_, _ = admin.CallNode(ctx, s.client, address, api.CancelBackupJob, poll.JobID) // The node's idle timeout ends it otherwise.
		}
	}()
	for progressAt := time.Now(); time.Since(progressAt) < s.StallTimeout; {
		status, err := callNode(ctx, s.client, address, api.PollBackupJob, poll)
		if err != nil {
			return err
		}
		observe(status)
		switch poll.Result = nil; {
		case status.IsPermanent:
			return errors.New(status.Error)
		case status.Error != "":
			return nodeError{jobError{fmt.Errorf("node %s: %s", address, status.Error)}}
		case status.IsDone:
			return nil
		case status.Operation != nil:
			if poll.Result, err = handleOperation(ctx, *status.Operation, status.PutData); err != nil {
				return err
			}
		}
		if status.RecordBytes > 0 || status.ReadBytes > 0 || len(status.Parts) > 0 || status.Operation != nil {
			progressAt = time.Now()
		}
	}
	return nodeError{fmt.Errorf("node %s %w for %s", address, errStalled, s.StallTimeout)}
}

// relayOperation confines a node to the files of this backup and, for reading, of its siblings.
// A failed read is the job's to judge.
func (s *session) relayOperation(ctx context.Context, operation api.ObjectOperation, data []byte, mayPut bool) (*api.ObjectResult, error) {
	name := path.Base(operation.Name)
	sibling := path.Base(path.Dir(operation.Name))
	isOwn, isSibling := operation.Name == name, archive.IsFileName(sibling) && operation.Name == archive.GetSiblingPath(sibling, name)
	isData := strings.HasPrefix(name, archive.PartPrefix) && (isOwn || isSibling)
	if s.isArchive() {
		isData = changelog.IsDataName(operation.Name)
	}
	switch {
	case !isData || operation.IsPut && (!isOwn || !mayPut) || !operation.IsPut && (operation.Offset < 0 || operation.Length <= 0):
		return nil, fmt.Errorf("a node has requested the invalid file operation %+v", operation)
	case operation.IsPut && xxh3.Hash(data) != operation.Checksum:
		return nil, nodeError{fmt.Errorf("file %s has arrived with a wrong checksum", name)}
	case operation.IsPut:
		return &api.ObjectResult{}, s.store.Put(ctx, name, data)
	}
	data, err := s.store.Read(ctx, operation.Name, operation.Offset, operation.Length)
	if err != nil {
		return &api.ObjectResult{Error: err.Error()}, nil
	}
	return &api.ObjectResult{Data: data}, nil
}
