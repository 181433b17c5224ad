package driver

import (
	"cmp"
	"context"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// serveMergeCatalog needs no confirmed leadership: what it returns is committed, so every later leader has it.
func (d *Driver) serveMergeCatalog(ctx context.Context, request api.MergeCatalogRequest) (catalog.Catalog, error) {
	_, err := d.getLeader()
	err = cmp.Or(d.checkShard(request.Shard), err)
	if err == nil && !d.getCommittedCatalog().Covers(request.Catalog) {
		_, err = d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindMergeCatalog, Catalog: request.Catalog})
	}
	return d.getCommittedCatalog(), err
}

func (d *Driver) getCommittedCatalog() catalog.Catalog {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.GetCatalog()
}

// AdoptCatalog precedes a forced recovery, whose lost entries may have changed the catalog. document is a copy that
// another Raft group has committed. This replica enforces it at once, and proposes it as the recovered leader.
func (d *Driver) AdoptCatalog(document catalog.Catalog) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.adoptedCatalog = d.adoptedCatalog.Merge(document)
	d.publishCatalog()
}

// publishCatalog requires d.mutex.
func (d *Driver) publishCatalog() { d.shard.SetCatalog(d.state.GetCatalog().Merge(d.adoptedCatalog)) }

// proposeAdoptedCatalog precedes every Handoff of d.leader, which therefore carries that catalog. d.mutex is held.
func (d *Driver) proposeAdoptedCatalog() {
	if !d.state.GetCatalog().Covers(d.adoptedCatalog) {
		entry := protocol.Entry{Kind: protocol.KindMergeCatalog, Catalog: d.adoptedCatalog}
		d.leader.Propose(d.encodeProposal(entry), func(replica.Outcome, any) {})
	}
}
