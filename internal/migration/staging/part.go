package staging

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

// ImportID names the directory of one import's tables.
type ImportID struct {
	Epoch api.Epoch `json:"epoch"`
	// FirstSlot is a slot of the import. Its epoch tells an ended import from one not yet begun.
	FirstSlot slot.ID `json:"first_slot"`
}

// importDirectoryFormat takes Epoch and FirstSlot.
const importDirectoryFormat = "v1-%d-%d"

var tableNamePattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

func (id ImportID) validateTableName(name string) error {
	if id.FirstSlot >= slot.Count || !tableNamePattern.MatchString(name) {
		return fmt.Errorf("invalid table name %q or slot %d", name, id.FirstSlot)
	}
	return nil
}

// Table is a file that the store ingests whole, so that its data passes through neither the
// destination's log nor its write path.
type Table struct {
	// Name is random, because two senders may stage different versions of one part.
	Name string `json:"name"`
	transfer.Digest
}

// Part is the payload of a staged ImportChunk.
type Part struct {
	ImportID
	// Tables are in the order of their ingestion.
	Tables    []Table `json:"tables"`
	KeyCount  uint64  `json:"keys"`
	ByteCount uint64  `json:"bytes"`
}

// EncodePayload returns the payload of the entry of p.
func (p *Part) EncodePayload() (protocol.Payload, error) {
	data, err := json.Marshal(p)
	return protocol.Payload{Data: data, OperationCount: p.KeyCount, ByteCount: p.ByteCount}, err
}

// DecodePart validates and returns the payload of a staged entry.
func DecodePart(entry *protocol.Entry) (Part, error) {
	var decoded struct {
		Part
		// An entry of format version 1 names one table, at the top level.
		Table
	}
	err := json.Unmarshal(entry.Payload, &decoded)
	part := decoded.Part
	if err != nil {
		return part, fmt.Errorf("invalid staged part: %w", err)
	}
	if part.Epoch != entry.Epoch {
		return part, fmt.Errorf("an entry of epoch %d refers to a table of epoch %d", entry.Epoch, part.Epoch)
	}
	if len(part.Tables) == 0 {
		part.Tables = []Table{decoded.Table}
	}
	for _, table := range part.Tables {
		err = errors.Join(err, part.validateTableName(table.Name))
	}
	return part, err
}
