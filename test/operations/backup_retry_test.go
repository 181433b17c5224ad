package operations

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestBackupCommandsRetryTransientS3Errors(t *testing.T) {
	t.Parallel()
	c, bucket, ctx := clustertest.Start(t, clustertest.Options{}), startMockS3(t), t.Context()
	loadPlayers(t, c.NewClient())
	options := backup.Options{Directory: "s3://bucket/backup", S3: bucket.options, ReplacesKeys: true}
	// The consoles of S3 stores create a directory as an empty object.
	bucket.objects.Store("/bucket/backup/", []byte{})
	bucket.interceptRequests(t, "manifest.json", int32(minio.MaxRetry), func(w http.ResponseWriter) bool {
		writeS3Error(w, http.StatusServiceUnavailable, "SlowDown")
		return true
	})
	_, err := backup.Create(ctx, c.Admin, options)
	require.NoError(t, err)

	truncateResponse := func(w http.ResponseWriter) bool {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "100")
		_, _ = w.Write([]byte("x"))
		return true
	}
	bucket.interceptRequests(t, ".pack", 1, truncateResponse)
	_, err = backup.Check(ctx, options)
	require.NoError(t, err)
	bucket.interceptRequests(t, ".pack", 1, truncateResponse)
	_, err = backup.RestoreTag(ctx, c.Admin, "p0", options)
	require.NoError(t, err)

	// A permanent error is not retried, so the intact second response is never seen.
	bucket.interceptRequests(t, "manifest.json", 1, func(w http.ResponseWriter) bool {
		writeS3Error(w, http.StatusForbidden, "AccessDenied")
		return true
	})
	_, err = backup.Check(ctx, options)
	require.ErrorContains(t, err, "AccessDenied")
}

func TestBackupKeepsACutWhileItsLocationRefusesWrites(t *testing.T) {
	t.Parallel()
	const attemptsPerCut, maxLostCutCount = 4, 3
	c, bucket := clustertest.Start(t, clustertest.Options{}), startMockS3(t)
	require.NoError(t, c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	bucket.interceptRequests(t, ".pack", attemptsPerCut*maxLostCutCount+1, func(w http.ResponseWriter) bool {
		writeS3Error(w, http.StatusForbidden, "AccessDenied")
		return true
	})
	summary, err := backup.Create(t.Context(), c.Admin, backup.Options{Directory: "s3://bucket/backup", S3: bucket.options})
	require.NoError(t, err)
	require.NotZero(t, summary.CutAt, summary.NoCutReason)
}

func TestBackupNeverSucceedsWithoutACutByDefault(t *testing.T) {
	t.Parallel()
	const maxLostCutCount = 3
	c := clustertest.Start(t, clustertest.Options{})
	require.NoError(t, c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	createBackup := func(isCutOptional bool) (backup.Summary, error) {
		bucket := startMockS3(t)
		// The replica waits for the answer, so it has written no slot when it loses its pinned state.
		bucket.interceptRequests(t, ".pack", maxLostCutCount, func(w http.ResponseWriter) bool {
			c.Kill(c.ListShardNodes(0)...)
			c.Start(c.ListShardNodes(0)...)
			return true
		})
		return backup.Create(t.Context(), c.Admin, backup.Options{
			Directory: "s3://bucket/backup", S3: bucket.options, StallTimeout: 10 * time.Second, IsCutOptional: isCutOptional,
		})
	}
	summary, err := createBackup(false)
	if err == nil {
		require.NotZero(t, summary.CutAt, summary.NoCutReason)
	} else {
		require.ErrorContains(t, err, "--without-cut")
	}
	summary, err = createBackup(true)
	require.NoError(t, err)
	require.Contains(t, summary.NoCutReason, "3 cuts were lost")
}

func TestBackupAndRestoreRetryTheirFirstStatusRequest(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	loadPlayers(t, c.NewClient())
	// This seed answers the probe and then resets each connection, as a node does that is killed during the request.
	dyingSeed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer dyingSeed.Close()
	go func() {
		for connection, err := dyingSeed.Accept(); err == nil; connection, err = dyingSeed.Accept() {
			_, _ = resp.NewReplyReader(connection).ReadRaw()
			_, _ = connection.Write([]byte("+PONG\r\n"))
			_, _ = connection.Read(make([]byte, 1))
			connection.Close()
		}
	}()
	newClient := func() *admin.Client {
		client := admin.NewClient(dyingSeed.Addr().String(), c.GetSeed())
		t.Cleanup(client.Close)
		return client
	}
	options := backup.Options{Directory: t.TempDir(), ReplacesKeys: true}
	_, err = backup.Create(t.Context(), newClient(), options)
	require.NoError(t, err)
	_, err = backup.Restore(t.Context(), newClient(), options)
	require.NoError(t, err)
	requirePlayers(t, c.NewClient(), make([]int64, playerCount))
}

// startFailingSeed answers its first request with reply, or closes that connection if reply is empty. It forwards all later requests to target.
func startFailingSeed(t *testing.T, target, reply string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var hasFailed atomic.Bool
	serveConnection := func(client net.Conn) {
		defer client.Close()
		if !hasFailed.Swap(true) {
			_, _ = resp.NewReplyReader(client).ReadRaw()
			if _, _ = io.WriteString(client, reply); reply == "" {
				return
			}
		}
		if node, err := net.Dial("tcp", target); err == nil {
			defer node.Close()
			go func() { _, _ = io.Copy(client, node) }()
			_, _ = io.Copy(node, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestCommandsOutlastAFailureOfTheirOnlySeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	for _, reply := range []string{"", "-ERR " + transport.NoLeaderText + ": context canceled\r\n"} {
		client := admin.NewClient(startFailingSeed(t, c.GetSeed(), reply))
		t.Cleanup(client.Close)
		_, err := backup.RunStep(t.Context(), client, api.RestoreStepInspect, 1, backup.Options{Slots: slot.NewSet(0)})
		assert.NoError(t, err)
		clustertest.RequireSuccess(t, "ok-to-stop", c.GetSeed(), "--reserve", "0", "--seed", startFailingSeed(t, c.GetSeed(), reply))
		clustertest.RequireSuccess(t, "backup", "--dir", t.TempDir(), "--seed", startFailingSeed(t, c.GetSeed(), reply))
	}
}

func TestRestoreRelaysAPartThatANodeFailsToRead(t *testing.T) {
	t.Parallel()
	c, bucket := clustertest.Start(t, clustertest.Options{}), startMockS3(t)
	loadPlayers(t, c.NewClient())
	options := backup.Options{Directory: "s3://bucket/backup", S3: bucket.options, ReplacesKeys: true}
	_, err := backup.Create(t.Context(), c.Admin, options)
	require.NoError(t, err)
	denyNextRead := sync.OnceFunc(func() {
		bucket.interceptRequests(t, ".pack", 1, func(w http.ResponseWriter) bool {
			writeS3Error(w, http.StatusForbidden, "AccessDenied")
			return true
		})
	})
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == "clear" {
			denyNextRead()
		}
	}
	summary, err := backup.Restore(t.Context(), c.Admin, options)
	require.NoError(t, err)
	require.Contains(t, summary.RelayReason, "failed to load the backup itself")
	requirePlayers(t, c.NewClient(), make([]int64, playerCount))
}

func TestNewLeaderReportsItsFencesFromTheStart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	_, err := backup.RunStep(t.Context(), c.Admin, api.RestoreStepFence, 1, backup.Options{Slots: slot.NewSet(0)})
	require.NoError(t, err)
	var term uint64
	for range 3 {
		clustertest.WaitUntil(t, "a new leader reports the fence", func() error {
			shard, err := c.Admin.GetShard(t.Context(), 0)
			require.False(t, term != 0 && shard.IsServing && shard.FencedSlots.IsEmpty(), "the status is %+v", shard)
			if err != nil || shard.Term <= term || shard.FencedSlots.IsEmpty() {
				return errors.Join(err, fmt.Errorf("the status is %+v", shard))
			}
			term = shard.Term
			return nil
		})
		c.Restart(c.ListShardNodes(0)...)
	}
}

func TestReplayedMarkerPinsNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	follower := c.FindFollowers(0)[0]
	describeNewMarker := func(action func()) error {
		marker := callFirstShard(t, c, api.OpenSnapshot, api.OpenSnapshotRequest{IsOnAllReplicas: true})
		_, err := admin.CallNode(t.Context(), c.Admin, follower.ClientAddress, api.DescribeSnapshot, marker.SnapshotID)
		require.NoError(t, err)
		action()
		clustertest.WaitUntil(t, "the follower has opened its shard", func() error {
			_, err = admin.CallNode(t.Context(), c.Admin, follower.ClientAddress, api.DescribeSnapshot, marker.SnapshotID)
			if err != nil && strings.Contains(err.Error(), "holds no snapshot") {
				return nil
			}
			return err
		})
		return err
	}
	require.ErrorContains(t, describeNewMarker(func() { c.Restart(follower); c.WaitUntilReady() }), "holds no snapshot")
	require.NoError(t, describeNewMarker(func() {}))
}
