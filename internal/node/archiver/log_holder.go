package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const firstIndexTimeout = time.Second

const getFirstIndex = transport.Method[api.ShardID, uint64]("archive.first_index")

func (a *Archiver) serveFirstIndex(_ context.Context, id api.ShardID) (uint64, error) {
	if id != a.Shard.ID() {
		return 0, transport.Errorf(transport.CodeUnavailable, "the node holds no replica of shard %d", id)
	}
	return a.Shard.GetReplica().GetStatus().FirstIndex, nil
}

// ListLastLogHolders runs on the leader. It returns the peer addresses in leaving that may have the entries that the archive lacks,
// unless another voter has them. A new replica starts from a snapshot, and never gets them.
func (a *Archiver) ListLastLogHolders(ctx context.Context, leaving []string) (holders []string) {
	status, progress := a.Shard.GetReplica().GetStatus(), a.Driver.GetArchiveState().Progress
	if progress.RunID == "" || !slices.Contains(leaving, a.Endpoint.GetAddress()) && status.FirstIndex <= progress.Index+1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstIndexTimeout)
	defer cancel()
	mayHoldLog := concurrent.Map(status.Members, -1, func(member replica.MemberStatus) bool {
		// A silent member that leaves counts until absentReplicaTimeout makes the coordinator give up its log.
		isLeaving := slices.Contains(leaving, member.Address)
		needsSnapshot := member.IsLogOnly || member.MatchIndex+1 < status.FirstIndex
		if !member.IsVoter || !member.IsActive || needsSnapshot {
			return isLeaving && member.IsVoter
		}
		firstIndex, err := getFirstIndex.Call(ctx, a.Endpoint, member.Address, a.Shard.ID())
		if err != nil {
			return isLeaving
		}
		return firstIndex <= progress.Index+1
	})
	for i, member := range status.Members {
		if mayHoldLog[i] && !slices.Contains(leaving, member.Address) {
			return nil
		} else if mayHoldLog[i] {
			holders = append(holders, member.Address)
		}
	}
	return holders
}
