package shardstreams

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// callLeader sends request to the leader of shard 0, on a new stream with a fixed router ID.
func callLeader(t *testing.T, cluster *clustertest.Cluster, request wire.Request) (reply wire.Reply) {
	conn, err := net.Dial("tcp", cluster.FindLeader(0).ClientAddress)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	_, err = conn.Write(request.AppendFrame(wire.AppendUpgrade(nil, wire.RouterID{1})))
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, conn, int64(len("+OK\r\n")))
	require.NoError(t, err)
	for input := []byte{}; ; {
		frame, frameBytes, err := wire.ParseFrame(input)
		if errors.Is(err, wire.ErrIncomplete) {
			missing := make([]byte, frameBytes-len(input))
			_, err = io.ReadFull(conn, missing)
			require.NoError(t, err)
			input = append(input, missing...)
			continue
		}
		require.NoError(t, err)
		input = nil
		if frame.Type == wire.FrameReply {
			require.NoError(t, reply.Decode(frame.Body))
			if reply.Status != wire.StatusRunning {
				return reply
			}
		}
	}
}

func retryCommand(t *testing.T, args ...string) {
	clustertest.WaitUntil(t, args[0]+" succeeds", func() error {
		if result := clustertest.RunCommand(t, args...); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

func TestResultsAndFencesLastUntilAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	const key = "{b}counter"
	requireReply := func(mode wire.Mode, id wire.RequestID, status wire.Status, payload string) wire.Reply {
		t.Helper()
		request := wire.Request{Mode: mode, ID: id, Slot: slot.HashKey([]byte(key))}
		if mode != wire.ModeFence {
			request.CommandCount, request.Payload = 1, wire.AppendCommand(nil, "INCR", key)
		}
		reply := callLeader(t, cluster, request)
		require.Equal(t, status, reply.Status)
		require.Equal(t, payload, string(reply.Payload))
		return reply
	}
	executed, fenced := wire.RequestID{Sequence: 1}, wire.RequestID{Sequence: 2}
	requireRows := func() {
		t.Helper()
		requireReply(wire.ModePipeline, fenced, wire.StatusFenced, "")
		requireReply(wire.ModeFence, executed, wire.StatusFenced, ":1\r\n")
	}
	backupDirectory, nodes := filepath.Join(t.TempDir(), "backup"), cluster.ListShardNodes(0)
	cluster.RunCLI("backup", "--dir", backupDirectory)
	requireReply(wire.ModePipeline, executed, wire.StatusOK, ":1\r\n")
	requireReply(wire.ModeFence, fenced, wire.StatusFenced, "")

	cluster.Restart(nodes...)
	requireRows()
	cluster.Stop(nodes...)
	cluster.StartAll()
	requireRows()
	retryCommand(t, "restore", "--seed", cluster.GetSeed(), "--dir", backupDirectory, "--replace")
	requireRows()
	for _, node := range nodes {
		cluster.Kill(node)
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(node)))
		cluster.Start(node)
		retryCommand(t, "verify", "--seed", cluster.GetSeed())
		retryCommand(t, "ok-to-stop", "--seed", cluster.GetSeed(), "--reserve", "0", cluster.FindLeader(0).ClientAddress)
		log, err := os.ReadFile(cluster.GetLogPath(node))
		require.NoError(t, err)
		require.True(t, bytes.Contains(log, []byte("installed a snapshot")), "%s has replayed the whole log", node.Name)
	}
	requireRows()
	cluster.Migrate("3000-4000", 1)
	requireReply(wire.ModeFence, executed, wire.StatusFenced, ":1\r\n")
	cluster.Migrate("3000-4000", 0)
	requireRows()

	survivor := cluster.FindLeader(0)
	cluster.Kill(cluster.FindFollowers(0)...)
	retryCommand(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	requireReply(wire.ModeFence, executed, wire.StatusEvicted, "")
	position := requireReply(wire.ModePipeline, fenced, wire.StatusEvicted, "").CommitIndex
	cluster.FindOwner(slot.HashKey([]byte(key)))
	requireReply(wire.ModePipeline, wire.RequestID{Sequence: 3, SinceIndex: position}, wire.StatusOK, ":1\r\n")
}
