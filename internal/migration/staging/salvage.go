package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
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
	Table  Header `json:"table"`
	Offset int64  `json:"offset"`
}

func (a *Area) serveTableCopy(_ context.Context, request tableCopyRequest) ([]byte, error) {
	table := request.Table
	if err := errors.Join(a.config.CheckShard(table.Destination), table.validateTableName(table.Name)); err != nil {
		return nil, err
	}
	return readTableChunk(a.getTablePath(table.ImportID, table.Name), request.Offset)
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

// salvageTable stages a table of which no peer sends an intact copy, from the copies of this replica and its peers.
func (a *Area) salvageTable(ctx context.Context, table Header) error {
	path, peers := a.getTablePath(table.ImportID, table.Name), a.config.ListPeers()
	err := assembleTable(path, table.Committed, func(offset int64) (chunks [][]byte, _ error) {
		own, err := readTableChunk(path, offset)
		if err == nil {
			chunks = append(chunks, own)
		}
		peers = slices.DeleteFunc(peers, func(peer string) (hasTimedOut bool) {
			callContext, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			chunk, callErr := readTableCopy.Call(callContext, a.config.Endpoint, peer, tableCopyRequest{table, offset})
			if err = errors.Join(err, callErr); callErr == nil && len(chunk) == salvageChunkBytes {
				chunks = append(chunks, chunk)
			}
			return callContext.Err() != nil
		})
		if len(chunks) < 2 {
			return nil, errors.Join(fmt.Errorf("%d copies are readable at offset %d, expected at least 2", len(chunks), offset), err)
		}
		return chunks, nil
	})
	if err == nil {
		a.config.Logger.Warn("salvaged a staged table from its copies", "migration", table.Epoch, "table", table.Name)
	}
	return err
}

// RepairStagedTables rewrites the damaged tables of a committed log entry in place. That also repairs a
// store that was set aside, because it has ingested them as hard links.
func (a *Area) RepairStagedTables(ctx context.Context, logEntry []byte) error {
	if !shard.IsOwnershipEntry(logEntry) {
		return nil
	}
	entry, err := protocol.DecodeEntry(shard.GetOwnershipPayload(logEntry))
	if err != nil || !entry.IsStaged {
		return err
	}
	part, err := DecodePart(entry)
	if err != nil {
		return err
	}
	for _, table := range part.Tables {
		err = errors.Join(err, a.repairStagedTable(ctx, a.makeCommittedHeader(part.ImportID, table)))
	}
	return err
}

// repairStagedTable can be repeated after a crash at any point.
func (a *Area) repairStagedTable(ctx context.Context, table Header) error {
	path := a.getTablePath(table.ImportID, table.Name)
	if a.setTableAsideIfDamaged(path, table.Committed); !a.hasDamagedCopy(table) {
		return nil
	}
	if verifyFileDigest(path, table.Committed) != nil {
		if err := a.salvageTable(ctx, table); err != nil {
			return fmt.Errorf("salvage table %s of migration %d: %w", table.Name, table.Epoch, err)
		}
	}
	if err := overwriteFile(path+damagedTableSuffix, path, table.Committed.FileBytes); err != nil {
		return err
	}
	return os.Remove(path + damagedTableSuffix)
}

// overwriteFile copies the file at sourcePath, which has byteCount bytes, into the inode at targetPath.
func overwriteFile(targetPath, sourcePath string, byteCount int64) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = io.CopyN(target, source, byteCount)
	return errors.Join(err, target.Truncate(byteCount), target.Sync(), target.Close())
}

func (a *Area) hasDamagedCopy(table Header) bool {
	_, err := os.Stat(a.getTablePath(table.ImportID, table.Name) + damagedTableSuffix)
	return err == nil
}
