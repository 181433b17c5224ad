package staging

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

// The log of a migration that version 0.1.0 has left in progress holds such entries.
func TestStagedEntryOfFormatVersion1Decodes(t *testing.T) {
	const header = `{"kind":"import_chunk","epoch":7,"is_staged":true}`
	const payload = `{"epoch":7,"first_slot":5,"name":"ABC234","file_bytes":100,"checksum":9,"keys":3,"bytes":200}`
	entry, err := protocol.DecodeEntry(append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(header))), header+payload...))
	require.NoError(t, err)
	part, err := DecodePart(entry)
	require.NoError(t, err)
	require.Equal(t, Part{ImportID{7, 5}, []Table{{"ABC234", transfer.Digest{FileBytes: 100, Checksum: 9}}}, 3, 200}, part)
	area := &Area{config: Config{Directory: "staging"}}
	require.Equal(t, "staging/v1-7-5/ABC234.sst", area.getTablePath(part.ImportID, part.Tables[0].Name))
}

func TestInvalidStagedPartIsRefused(t *testing.T) {
	for payload, expected := range map[string]string{
		`{"epoch":7}`: "invalid table name",
		`{"epoch":7,"tables":[{"name":"A"},{"name":"../A"}]}`: "invalid table name",
		`{"epoch":8,"tables":[{"name":"A"}]}`:                 "a table of epoch 8",
	} {
		_, err := DecodePart(&protocol.Entry{Epoch: 7, Payload: []byte(payload)})
		require.ErrorContains(t, err, expected)
	}
}
