package driver

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// IsRetired reports whether this replica has applied the retirement of its shard.
func (m *Mover) IsRetired() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.IsRetired()
}

// RetireShard commits that the shard will never hold a slot again. It is refused while it holds one.
func (m *Mover) RetireShard(ctx context.Context) error {
	ack, err := m.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindRetire})
	if err == nil && ack.Rejection != "" {
		return transport.Errorf(api.CodeRefused, "%s", ack.Rejection)
	}
	return err
}

// ListImports returns the specifications of the live imports.
func (m *Mover) ListImports() []api.MigrationSpec {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.ListImports()
}

// DiscardImport rolls back an import whose source has not handed off and never will.
func (m *Mover) DiscardImport(ctx context.Context, spec api.MigrationSpec) error {
	outcome := protocol.Outcome{State: api.MigrationFailed, Message: "rolled back after the removal of a shard", DecidedAt: time.Now()}
	_, err := m.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindDiscard, Epoch: spec.ID, Spec: &spec, Outcome: outcome})
	return err
}
