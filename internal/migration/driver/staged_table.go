package driver

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// importID names the directory of one import's tables.
type importID struct {
	Epoch api.Epoch `json:"epoch"`
	// FirstSlot is a slot of the import. Its epoch tells an ended import from one not yet begun.
	FirstSlot slot.ID `json:"first_slot"`
}

// importDirectoryFormat takes Epoch and FirstSlot.
const importDirectoryFormat = "v1-%d-%d"

var tableNamePattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

func (id importID) validateTableName(name string) error {
	if id.FirstSlot >= slot.Count || !tableNamePattern.MatchString(name) {
		return fmt.Errorf("invalid table name %q or slot %d", name, id.FirstSlot)
	}
	return nil
}

func (d *Driver) getTablePath(id importID, name string) string {
	return filepath.Join(d.config.Directory, fmt.Sprintf(importDirectoryFormat, id.Epoch, id.FirstSlot), name+".sst")
}

// stagedTable is a file that the store ingests whole, so that its data passes through neither the
// destination's log nor its write path.
type stagedTable struct {
	// Name is random, because two senders may stage different versions of one part.
	Name string `json:"name"`
	transfer.Digest
}

// stagedPart is the payload of a staged ImportChunk.
type stagedPart struct {
	importID
	// Tables are in the order of their ingestion.
	Tables    []stagedTable `json:"tables"`
	KeyCount  uint64        `json:"keys"`
	ByteCount uint64        `json:"bytes"`
}

func (p *stagedPart) encodePayload() (protocol.Payload, error) {
	data, err := json.Marshal(p)
	return protocol.Payload{Data: data, OperationCount: p.KeyCount, ByteCount: p.ByteCount}, err
}

func decodeStagedPart(entry *protocol.Entry) (stagedPart, error) {
	var decoded struct {
		stagedPart
		// An entry of format version 1 names one table, at the top level.
		stagedTable
	}
	err := json.Unmarshal(entry.Payload, &decoded)
	part := decoded.stagedPart
	if err != nil {
		return part, fmt.Errorf("invalid staged part: %w", err)
	}
	if part.Epoch != entry.Epoch {
		return part, fmt.Errorf("an entry of epoch %d refers to a table of epoch %d", entry.Epoch, part.Epoch)
	}
	if len(part.Tables) == 0 {
		part.Tables = []stagedTable{decoded.stagedTable}
	}
	for _, table := range part.Tables {
		err = errors.Join(err, part.validateTableName(table.Name))
	}
	return part, err
}

func (d *Driver) checkTableIsStaged(id importID, table stagedTable) error {
	info, err := os.Stat(d.getTablePath(id, table.Name))
	if err == nil && info.Size() != table.FileBytes {
		err = fmt.Errorf("table %s has %d bytes, expected %d", table.Name, info.Size(), table.FileBytes)
	}
	return err
}

// tableHeader describes a table to the replicas that receive it.
type tableHeader struct {
	importID
	Name string `json:"name"`
	// Destination keeps a process that now hosts another shard from accepting the table.
	Destination api.ShardID `json:"destination"`
	// IsCacheable lets the leader, which serves the slots after the cutover, keep the table in the
	// page cache.
	IsCacheable bool `json:"is_cacheable,omitzero"`
	// Committed is the digest in the table's entry, if that has committed.
	Committed transfer.Digest `json:"committed,omitzero"`
}

func (d *Driver) acceptTable(header tableHeader) (transfer.Target, error) {
	if err := errors.Join(d.checkShard(header.Destination), header.validateTableName(header.Name)); err != nil {
		return transfer.Target{}, err
	}
	failpoint.RunHook(StepStage, string(protocol.KindImportChunk))
	concurrent.Signal(d.sweepSignal)
	class := space.BulkImport
	if header.Committed != (transfer.Digest{}) {
		class = space.BulkRepair
	}
	stagedBytes := d.getStagedByteCounter(header.Epoch)
	return transfer.Target{
		Path: d.getTablePath(header.importID, header.Name), IsCached: header.IsCacheable && d.shard.IsLeader(), Expected: header.Committed,
		CheckWrite: func(byteCount int) error {
			stagedBytes.Add(uint64(byteCount))
			return d.checkBulkWrite(class, byteCount)
		},
	}, nil
}

func (d *Driver) getStagedByteCounter(epoch api.Epoch) *atomic.Uint64 {
	counter, _ := d.stagedBytes.LoadOrStore(epoch, new(atomic.Uint64))
	return counter.(*atomic.Uint64)
}

// pruneStagedByteCounters deletes the counters of the imports that have ended.
func (d *Driver) pruneStagedByteCounters() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for epoch := range d.stagedBytes.Range {
		if _, isLive := d.state.GetImport(epoch.(api.Epoch)); !isLive {
			d.stagedBytes.Delete(epoch)
		}
	}
}

// getStagedBytes returns what this process has received of the tables of an import, and admitted of its delayed chunks.
func (d *Driver) getStagedBytes(epoch api.Epoch) uint64 {
	if stagedBytes, isFound := d.stagedBytes.Load(epoch); isFound {
		return stagedBytes.(*atomic.Uint64).Load()
	}
	return 0
}
