package driver

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// tableID names a staged table: a part of a snapshot as a file that the store ingests whole, so that
// its data passes through neither the destination's log nor its write path.
type tableID struct {
	Epoch api.Epoch `json:"epoch"`
	// FirstSlot is a slot of the import. Its epoch tells an ended import from one not yet begun.
	FirstSlot slot.ID `json:"first_slot"`
	// Name is random, because two senders may stage different versions of one part.
	Name string `json:"name"`
}

// importDirectoryFormat names the directory of one import's tables after Epoch and FirstSlot.
const importDirectoryFormat = "v1-%d-%d"

var tableNamePattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

func (id tableID) validate() error {
	if id.FirstSlot >= slot.Count || !tableNamePattern.MatchString(id.Name) {
		return fmt.Errorf("invalid table name %q or slot %d", id.Name, id.FirstSlot)
	}
	return nil
}

func (m *Mover) getTablePath(id tableID) string {
	return filepath.Join(m.config.Directory, fmt.Sprintf(importDirectoryFormat, id.Epoch, id.FirstSlot), id.Name+".sst")
}

// fileDigest identifies the bytes of a table.
type fileDigest struct {
	FileBytes int64  `json:"file_bytes"`
	Checksum  uint64 `json:"checksum"`
}

// stagedTable is the payload of a staged ImportChunk.
type stagedTable struct {
	tableID
	fileDigest
	KeyCount  uint64 `json:"keys"`
	ByteCount uint64 `json:"bytes"`
}

func (t *stagedTable) encodePayload() (protocol.Payload, error) {
	data, err := json.Marshal(t)
	return protocol.Payload{Data: data, OperationCount: t.KeyCount, ByteCount: t.ByteCount}, err
}

func decodeStagedTable(entry *protocol.Entry) (table stagedTable, err error) {
	if err := json.Unmarshal(entry.Payload, &table); err != nil {
		return table, fmt.Errorf("invalid staged table: %w", err)
	}
	if table.Epoch != entry.Epoch {
		return table, fmt.Errorf("an entry of epoch %d refers to a table of epoch %d", entry.Epoch, table.Epoch)
	}
	return table, table.validate()
}
