package driver

import (
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxRetirementDelay bounds the wait of a removed shard for its archive, because no later catalog reaches it.
const maxRetirementDelay = time.Hour

// GetArchiveState returns the read-only state of the change log as of the applied index. It takes no lock.
func (d *Driver) GetArchiveState() *protocol.ArchiveState { return d.archiveState.Load() }

// CommitArchiveProgress commits an entry of kind KindStartTimeline or KindAdvanceArchive in the term of leader.
func (d *Driver) CommitArchiveProgress(leader *shard.Leader, kind protocol.Kind, progress *api.ArchiveProgress) error {
	result, err := leader.ProposeAndWait(leader.Context(), d.encodeProposal(protocol.Entry{Kind: kind, Shard: d.shard.ID(), Archive: progress}))
	if err == nil && result.(protocol.Ack).Rejection != "" {
		return errors.New(result.(protocol.Ack).Rejection)
	}
	return err
}

// SetArchiveRetention says whether this replica can afford to keep the entries that the archive lacks.
func (d *Driver) SetArchiveRetention(isEnabled bool) { d.isArchiveLogReleased.Store(!isEnabled) }

// checkArchived keeps the replicas of a removed shard until the archive has the last changes of its former slots.
func (d *Driver) checkArchived() error {
	changes := d.GetArchiveState().Changes
	if len(changes) > 0 && d.shard.GetClock().ReadPhysicalTime().GetDurationSince(changes[len(changes)-1].Timestamp) < maxRetirementDelay {
		return transport.Errorf(transport.CodeUnavailable, "shard %d is still archiving its last changes", d.shard.ID())
	}
	return nil
}
