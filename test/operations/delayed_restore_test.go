package operations

import (
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// callFirstShard returns the response of the leader of shard 0.
func callFirstShard[Request, Response any](t *testing.T, c *clustertest.Cluster, method transport.Method[Request, Response], request Request) (response Response) {
	clustertest.WaitUntil(t, "the leader answers", func() (err error) {
		response, err = admin.CallNode(t.Context(), c.Admin, c.FindLeader(0).ClientAddress, method, request)
		return err
	})
	return response
}

func waitUntilCommitted(t *testing.T, send func() api.RestoreResponse) (response api.RestoreResponse) {
	clustertest.WaitUntil(t, "the request commits", func() error {
		if response = send(); response.Committed.IsEmpty() {
			return fmt.Errorf("the response is %+v", response)
		}
		return nil
	})
	return response
}

func inspectSlot(t *testing.T, c *clustertest.Cluster, request api.RestoreStepRequest) api.RestoreResponse {
	request.Step = api.RestoreStepInspect
	return waitUntilCommitted(t, func() api.RestoreResponse { return callFirstShard(t, c, api.RunRestoreStep, request) })
}

func acquireLease(t *testing.T, c *clustertest.Cluster, id slot.ID) uint64 {
	return inspectSlot(t, c, api.RestoreStepRequest{RestoreID: 1, Slots: slot.NewSet(id), AcquiresLease: true}).LeaseID
}

func TestReplayedRestoreRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	c, ctx, location := clustertest.Start(t, clustertest.Options{}), t.Context(), objectstore.Location{Path: t.TempDir()}
	client, key, slots := c.NewClient(), slot.MakeKey(0, ""), slot.NewSet(0)
	require.NoError(t, client.Set(ctx, key, "saved", 0).Err())
	scriptHash := client.ScriptLoad(ctx, fixtureScript).Val()
	c.RunCLI("backup", "--dir", location.Path)
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	manifest, err := archive.ReadManifest(ctx, store, location.Path)
	require.NoError(t, err)

	const backupID = 7 << 32
	readState := func() string {
		inspection := inspectSlot(t, c, api.RestoreStepRequest{RestoreID: backupID, Slots: slots}).Inspection
		return fmt.Sprintf("%+v %v %v", inspection, client.Get(ctx, key), c.NewNodeClient(c.FindLeader(0)).ScriptExists(ctx, scriptHash))
	}
	var replays []func() api.RestoreResponse
	replayAll := func() {
		t.Helper()
		expected := readState()
		for index, replay := range replays {
			replay()
			require.Equal(t, expected, readState(), "after a replay of request %d of %d", index, len(replays))
		}
	}
	runRequest := func(needsLease bool, send func(leaseID uint64) api.RestoreResponse) {
		var leaseID uint64
		waitUntilCommitted(t, func() api.RestoreResponse {
			if needsLease {
				leaseID = acquireLease(t, c, 0)
			}
			return send(leaseID)
		})
		replays = append(replays, func() api.RestoreResponse { return send(leaseID) })
		replayAll()
	}
	runSteps := func(restoreID uint64, steps ...api.RestoreStep) {
		for _, step := range steps {
			runRequest(step.NeedsLease(), func(leaseID uint64) api.RestoreResponse {
				return callFirstShard(t, c, api.RunRestoreStep, api.RestoreStepRequest{RestoreID: restoreID, Step: step, Slots: slots, ReplacesKeys: true, LeaseID: leaseID})
			})
		}
	}
	runLoad := func(restoreID uint64, part api.BackupPart) (response api.RestoreResponse) {
		poll := api.BackupJobPoll{JobID: callFirstShard(t, c, api.StartBackupJob, api.BackupJobRequest{
			Location: &api.BackupLocation{Location: location, ID: manifest.ID},
			Load:     &api.LoadBackupRequest{ReadBackupRequest: api.ReadBackupRequest{Part: part, Slots: slots}, RestoreID: restoreID},
		})}
		for {
			status, err := admin.CallNode(ctx, c.Admin, c.FindLeader(0).ClientAddress, api.PollBackupJob, poll)
			if response.Committed = response.Committed.Union(status.Restore.Committed); err != nil || status.IsDone {
				return response
			}
		}
	}
	writeKey := func() {
		require.NoError(t, client.Set(ctx, key, len(replays), 0).Err())
		require.NoError(t, client.ScriptFlush(ctx).Err())
		replayAll()
	}

	runSteps(backupID+1, api.RestoreStepFence, api.RestoreStepCancel)
	writeKey()
	for _, restoreID := range []uint64{backupID + 2, backupID + 3} {
		runSteps(restoreID, api.RestoreStepFence, api.RestoreStepClear)
		for _, part := range manifest.Parts {
			runRequest(false, func(uint64) api.RestoreResponse { return runLoad(restoreID, part) })
		}
		runSteps(restoreID, api.RestoreStepRelease, api.RestoreStepConfirm)
		require.Equal(t, "saved", client.Get(ctx, key).Val())
		writeKey()
		runRequest(true, func(leaseID uint64) api.RestoreResponse {
			return callFirstShard(t, c, api.RestoreTag, api.RestoreTagRequest{
				RestoreID: restoreID, LeaseID: leaseID, QuotedKey: strconv.Quote(key), ReplacesKeys: true, Checksum: xxh3.Hash(nil),
			})
		})
		require.Zero(t, client.Exists(ctx, key).Val())
		writeKey()
	}
}

func TestDelayedFenceIsIgnored(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	request := api.RestoreStepRequest{RestoreID: 7, Step: api.RestoreStepFence, Slots: slot.NewSet(0), ReplacesKeys: true}
	require.Contains(t, callFirstShard(t, c, api.RunRestoreStep, request).Refusal, "earlier release")
	for name, overtake := range map[string]func(){
		"its cancel": func() {
			_, err := backup.RunStep(t.Context(), c.Admin, api.RestoreStepCancel, request.RestoreID, backup.Options{Slots: request.Slots})
			require.NoError(t, err)
		},
		"two migrations": func() { c.Migrate("0", 1); c.Migrate("0", 0) },
		"a restart":      func() { c.Restart(c.FindLeader(0)); c.WaitUntilReady() },
	} {
		// An attempt that outlasts its lease proves nothing, because the expiry alone rejects the fence.
		for attempt, mayHaveExpired := 0, true; mayHaveExpired; attempt++ {
			require.Less(t, attempt, 20, "the lease always expired during %s", name)
			requestedAt := time.Now()
			request.LeaseID = acquireLease(t, c, 0)
			overtake()
			require.Zero(t, callFirstShard(t, c, api.RunRestoreStep, request).Committed.Len(), "after %s", name)
			mayHaveExpired = time.Since(requestedAt) >= api.RestoreLeaseDuration
			require.Zero(t, inspectSlot(t, c, request).Inspection.Fenced.Len(), "after %s", name)
		}
	}
	waitUntilCommitted(t, func() api.RestoreResponse {
		request.LeaseID = acquireLease(t, c, 0)
		return callFirstShard(t, c, api.RunRestoreStep, request)
	})
	require.Equal(t, 1, inspectSlot(t, c, request).Inspection.Fenced.Len(), "with a valid lease")
}

func TestPausedRestoreKeepsTheWritesAfterALaterOne(t *testing.T) {
	t.Parallel()
	c, ctx, directory := clustertest.Start(t, clustertest.Options{}), t.Context(), t.TempDir()
	client, key := c.NewClient(), slot.MakeKey(slot.Count-1, "")
	c.RunCLI("backup", "--dir", directory)
	for _, step := range []api.RestoreStep{api.RestoreStepInspect, api.RestoreStepFence} {
		runLaterRestore := sync.OnceFunc(func() {
			c.RunCLI("restore", "--dir", directory, "--replace", "--slots", "0,16383")
			require.NoError(t, client.Set(ctx, key, string(step), 0).Err())
		})
		_, err := backup.Restore(ctx, c.Admin, backup.Options{Directory: directory, Slots: slot.NewSet(0, slot.Count-1), ReplacesKeys: true, OnProgress: func(progress backup.Progress) {
			if progress.Phase == string(step) && progress.Fraction > 0 {
				runLaterRestore()
			}
		}})
		require.ErrorContains(t, err, "no key was deleted")
		require.Equal(t, string(step), client.Get(ctx, key).Val())
	}
}

func TestRepeatedRestoreLoadsAgainOnlyAfterAReportedSuccess(t *testing.T) {
	t.Parallel()
	c, ctx, directory := clustertest.Start(t, clustertest.Options{}), t.Context(), t.TempDir()
	client, key := c.NewClient(), slot.MakeKey(0, "")
	require.NoError(t, client.Set(ctx, key, "saved", 0).Err())
	c.RunCLI("backup", "--dir", directory)
	_, err := backup.Restore(ctx, c.Admin, backup.Options{
		Directory: directory, Slots: slot.NewSet(0), ReplacesKeys: true, ReportSuccess: func(backup.Summary) error { return syscall.EPIPE },
	})
	require.ErrorIs(t, err, syscall.EPIPE)

	require.NoError(t, client.Set(ctx, key, "later", 0).Err())
	restore := []string{"restore", "--seed", c.GetSeed(), "--dir", directory, "--slots", "0", "--replace"}
	for range 2 {
		clustertest.RequireFailure(t, "nothing was changed", restore...)
		require.Equal(t, "later", client.Get(ctx, key).Val())
	}
	for _, flags := range [][]string{{"--reload"}, nil} {
		clustertest.RequireSuccess(t, append(restore, flags...)...)
		require.Equal(t, "saved", client.Get(ctx, key).Val())
		require.NoError(t, client.Set(ctx, key, "later", 0).Err())
	}
}
