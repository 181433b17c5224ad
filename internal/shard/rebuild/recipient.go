package rebuild

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// The failpoints of Step precede the receipt of each table, and follow that of the manifest.
const Step, SubjectTable, SubjectManifest = "rebuild", "table", "manifest"

// Restore replaces the contents of store by the snapshot at index that Snapshot.SendTo sends. It fails as
// storage.Store.Restore does.
func Restore(store *storage.Store, endpoint *transport.Endpoint, index uint64, stream io.Reader) error {
	buffered := bufio.NewReader(stream)
	if magic, _ := buffered.Peek(len(streamMagic)); string(magic) != streamMagic {
		return store.Restore(index, buffered) // Its read reports any error.
	}
	_, _ = buffered.Discard(len(streamMagic)) // They are buffered.
	return store.RestoreTables(index, func(directory string) (storage.ReceivedTables, error) {
		r := &recipient{store: store, directory: directory}
		return r.receiveTables(endpoint, buffered)
	})
}

// recipient stores the tables of one snapshot in directory.
type recipient struct {
	store     *storage.Store
	directory string
	// refusal is the reason why a table did not fit, which the stream shows only as its end.
	refusal atomic.Pointer[error]
}

func (r *recipient) receiveTables(endpoint *transport.Endpoint, stream io.Reader) (received storage.ReceivedTables, _ error) {
	decoder := json.NewDecoder(stream)
	var name string
	if err := decoder.Decode(&name); err != nil {
		return received, fmt.Errorf("read the name of the transfer: %w", err)
	}
	defer transfer.NewService(endpoint, name, nil, r.acceptTable).Close()
	var sent manifest
	if err := decoder.Decode(&sent); err != nil {
		if refusal := r.refusal.Load(); refusal != nil {
			return received, *refusal
		}
		return received, fmt.Errorf("wait for the tables: %w", err)
	}
	failpoint.RunHook(Step, SubjectManifest)
	received = storage.ReceivedTables{Slots: sent.Slots, Remainder: io.MultiReader(decoder.Buffered(), stream)}
	for _, table := range sent.Tables {
		path := r.getPath(table.tableID)
		if info, err := os.Stat(path); err != nil || info.Size() != table.FileBytes {
			return received, errors.Join(fmt.Errorf("table %s with %d bytes has not arrived", path, table.FileBytes), err)
		}
		if table.IsDelta {
			received.DeltaPaths = append(received.DeltaPaths, path)
		} else {
			received.BasePaths = append(received.BasePaths, path)
		}
	}
	return received, nil
}

func (r *recipient) getPath(id tableID) string {
	return filepath.Join(r.directory, fmt.Sprintf("%d-%t.sst", id.Part, id.IsDelta))
}

func (r *recipient) acceptTable(id tableID) (transfer.Target, error) {
	failpoint.RunHook(Step, SubjectTable)
	return transfer.Target{Path: r.getPath(id), CheckWrite: func(byteCount int) error {
		err := r.store.CheckBulkWrite(space.BulkRepair, int64(byteCount))
		if err != nil {
			r.refusal.Store(&err)
		}
		return err
	}}, nil
}
