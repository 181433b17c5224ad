package importexport

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// The slots of these keys are recorded, and the last recorded slot stays empty.
var sessionKey, balanceKey, repairedKey = slot.MakeKey(0, "session"), slot.MakeKey(1, "balance"), slot.MakeKey(2, "repaired")

// replayBeforeEachWrite repeats all earlier IMPORTSLOT writes before each recorded request.
func (p *recordingProxy) replayBeforeEachWrite() {
	node, replayedCount := p.connectLeader(), len(p.listRequests())
	p.setFilter(func([]string) bool {
		if replayedCount < len(p.requests) {
			replayedCount = len(p.requests)
			replayRequests(p.t, node, slices.DeleteFunc(slices.Clone(p.requests[:replayedCount-1]), func(args []string) bool { return isImportStep(args, "") }))
		}
		return false
	})
}

// requireReplayKeepsClientWrites overwrites the keys, and then repeats every recorded request.
func (p *recordingProxy) requireReplayKeepsClientWrites() {
	ctx, client, keys := p.t.Context(), p.cluster.NewClient(), []string{sessionKey, balanceKey, repairedKey}
	for _, key := range keys {
		require.NoError(p.t, client.Set(ctx, key, "client", 0).Err())
	}
	node := p.connectLeader()
	for _, request := range p.listRequests() {
		replayRequests(p.t, node, [][]string{request})
		require.NoError(p.t, client.Exists(ctx, slot.MakeKey(recordedSlotCount-1, "")).Err(), request)
		for _, key := range keys {
			require.Equal(p.t, "client", client.Get(ctx, key).Val(), request)
			require.EqualValues(p.t, -1, client.TTL(ctx, key).Val(), request)
		}
	}
}

func TestReplayedWritesOfALiveImportChangeNothing(t *testing.T) {
	t.Parallel()
	source, proxy := startScriptedSource(t), startRecordingProxy(t)
	args := append(proxy.makeFinishArguments(source), "--repair")
	source.setKey(sessionKey, "first", time.Now().Add(time.Hour).UnixMilli())
	source.setKey(balanceKey, "first", 0)
	proxy.setFilter(func(args []string) bool { return isImportStep(args, "release") })
	clustertest.RequireFailure(t, "REJECTED", args...)

	source.setKey(sessionKey, "second", 0)
	source.setKey(balanceKey, "second", 0)
	source.runLocked(func() { source.values[repairedKey] = scriptedValue{text: "second"} })
	proxy.replayBeforeEachWrite()
	output := clustertest.RunCommand(t, args...)
	require.Zero(t, output.ExitCode, output.Stderr)
	require.NotContains(t, output.Stderr, "different", "only a missing key needs a repair")
	client := proxy.cluster.NewClient()
	for _, key := range []string{sessionKey, balanceKey, repairedKey} {
		require.Equal(t, "second", client.Get(t.Context(), key).Val())
		require.EqualValues(t, -1, client.TTL(t.Context(), key).Val())
	}
	proxy.requireReplayKeepsClientWrites()
	requireKeyCount(t, client, 3)
}

func TestReplayedWritesOfAnAbandonedImportChangeNothing(t *testing.T) {
	t.Parallel()
	source, proxy := startScriptedSource(t), startRecordingProxy(t)
	source.setKey(sessionKey, "first", time.Now().Add(time.Hour).UnixMilli())
	proxy.setFilter(func(args []string) bool { return isImportStep(args, "release") })
	clustertest.RequireFailure(t, "REJECTED", proxy.makeFinishArguments(source)...)
	clustertest.RequireSuccess(t, "import", "abandon", "--seed", proxy.seed)
	proxy.requireReplayKeepsClientWrites()

	require.NoError(t, proxy.connectLeader().FlushAll(t.Context()).Err())
	source.setKey(sessionKey, "second", 0)
	next := startImport(t, proxy.cluster, source.address)
	next.waitForKey(sessionKey)
	replayRequests(t, proxy.connectLeader(), proxy.listRequests())
	require.ErrorContains(t, next.destination.Get(t.Context(), sessionKey).Err(), unfinishedImportMessage)
	next.requireFinish()
	require.Equal(t, "second", next.destination.Get(t.Context(), sessionKey).Val())
}

// writeSnapshotFile returns the path of an RDB file with sessionKey and balanceKey, and an expired key.
func writeSnapshotFile(t *testing.T) string {
	source := &scriptedSource{rdbVersion: 11, values: map[string]scriptedValue{sessionKey: {text: "file"}, balanceKey: {text: "file"}, "expired": {expireAtMillis: 1}}}
	path := filepath.Join(t.TempDir(), "dump.rdb")
	require.NoError(t, os.WriteFile(path, source.encodeSnapshot(), 0o600))
	return path
}

func TestReplayedWritesOfAFileImportChangeNothing(t *testing.T) {
	t.Parallel()
	ctx, proxy := t.Context(), startRecordingProxy(t)
	client, args := proxy.cluster.NewClient(), []string{"import", "files", "--replace", "--seed", proxy.seed, writeSnapshotFile(t)}
	proxy.replayBeforeEachWrite()
	for range 2 {
		clustertest.RequireSuccess(t, args...)
		require.Equal(t, "file", client.Get(ctx, balanceKey).Val())
		proxy.requireReplayKeepsClientWrites()
	}
	markers, err := proxy.connectLeader().Keys(ctx, "*slotkv-import*").Result()
	require.NoError(t, err)
	for _, marker := range markers {
		require.Positive(t, client.TTL(ctx, marker).Val(), marker)
	}
}

func TestResumedFileImportNoticesDeletedKeys(t *testing.T) {
	t.Parallel()
	ctx, proxy := t.Context(), startRecordingProxy(t)
	client, args := proxy.cluster.NewClient(), []string{"import", "files", "--replace", "--seed", proxy.seed, writeSnapshotFile(t)}
	failBeforeMarkerDeletion := func() {
		proxy.setFilter(func(args []string) bool { return args[0] == "DEL" || slices.Contains(args, "CLOSE") })
		clustertest.RequireFailure(t, "REJECTED", args...)
		proxy.setFilter(nil)
	}
	failBeforeMarkerDeletion()
	require.NoError(t, client.Set(ctx, balanceKey, "client", 0).Err())
	clustertest.RequireSuccess(t, args...)
	require.Equal(t, "client", client.Get(ctx, balanceKey).Val())

	failBeforeMarkerDeletion()
	require.NoError(t, client.Del(ctx, balanceKey).Err())
	clustertest.RequireFailure(t, "1 of their keys have been deleted", args...)
	clustertest.RequireSuccess(t, args...)
	require.Equal(t, "file", client.Get(ctx, balanceKey).Val())
	requireKeyCount(t, client, 2)
}
