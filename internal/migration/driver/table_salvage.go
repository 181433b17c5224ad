package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// damagedTableSuffix names a staged table that differs from its digest. It is deleted with its directory.
	damagedTableSuffix = ".damaged"
	salvageChunkBytes  = 1 << 20
	salvageRetryDelay  = 5 * time.Second
)

// readTableCopy returns salvageChunkBytes of a replica's copy of a staged table, which may be damaged.
const readTableCopy = transport.Method[tableCopyRequest, []byte]("import.read_table_copy")

type tableCopyRequest struct {
	Table  tableHeader `json:"table"`
	Offset int64       `json:"offset"`
}

func (d *Driver) serveTableCopy(_ context.Context, request tableCopyRequest) ([]byte, error) {
	table := request.Table
	if err := errors.Join(d.checkShard(table.Destination), table.validateTableName(table.Name)); err != nil {
		return nil, err
	}
	return readTableChunk(d.getTablePath(table.importID, table.Name), request.Offset)
}

// readTableChunk reads the table at path, or else its damaged copy. It pads the result with zeros to salvageChunkBytes.
func readTableChunk(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.Open(path + damagedTableSuffix)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, salvageChunkBytes)
	if _, err := file.ReadAt(chunk, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return chunk, nil
}

// salvageTable stages a table of which no peer has an intact copy. It needs the damaged copies of this replica and two peers.
func (d *Driver) salvageTable(table tableHeader) error {
	path, peers := d.getTablePath(table.importID, table.Name), d.listPeers()
	return writeMajorityTable(path, table, func(offset int64) ([][]byte, error) {
		own, err := readTableChunk(path, offset)
		if err != nil {
			return nil, err
		}
		chunks := [][]byte{own}
		for _, peer := range peers {
			ctx, cancel := context.WithTimeout(d.fetching, fetchTimeout)
			chunk, callErr := readTableCopy.Call(ctx, d.config.Endpoint, peer, tableCopyRequest{table, offset})
			if cancel(); callErr != nil || len(chunk) != salvageChunkBytes {
				err = errors.Join(err, callErr)
			} else if chunks = append(chunks, chunk); len(chunks) == 3 {
				return chunks, nil
			}
		}
		return nil, errors.Join(fmt.Errorf("%d copies are readable, expected 3", len(chunks)), err)
	})
}

// writeMajorityTable takes each bit from the majority of the three chunks that readCopies returns for an offset. The
// file appears at path only if it has the committed digest.
func writeMajorityTable(path string, table tableHeader, readCopies func(offset int64) ([][]byte, error)) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // The sweep removes what remains.
	for offset := int64(0); offset < table.Committed.FileBytes; offset += salvageChunkBytes {
		copies, err := readCopies(offset)
		if err != nil {
			return err
		}
		majority := make([]byte, min(salvageChunkBytes, table.Committed.FileBytes-offset))
		for index := range majority {
			a, b, c := copies[0][index], copies[1][index], copies[2][index]
			majority[index] = a&b | a&c | b&c
		}
		if _, err := file.Write(majority); err != nil {
			return err
		}
	}
	if err := verifyFileDigest(file.Name(), table.Committed); err != nil {
		return fmt.Errorf("two copies are damaged at one position: %w", err)
	} else if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(path))
}

func (d *Driver) hasDamagedCopy(table tableHeader) bool {
	_, err := os.Stat(d.getTablePath(table.importID, table.Name) + damagedTableSuffix)
	return err == nil
}
