// Package staging holds the table files of a replica's imports. It receives them, fetches or salvages those of
// committed entries that are missing or damaged, and deletes them once no replica needs them.
package staging

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// The steps of this package's failpoints. Their subject is protocol.KindImportChunk.
const (
	// StepStage precedes the receipt of a table by any replica.
	StepStage = "stage"
	// StepResend precedes the sending of a table to a peer that lacks it.
	StepResend = "resend"
)

// Config configures an Area.
type Config struct {
	Shard     *shard.Shard
	Endpoint  *transport.Endpoint
	Directory string
	Logger    *slog.Logger
	// CheckShard fails for any shard but this replica's.
	CheckShard func(api.ShardID) error
	// ListPeers returns the peer addresses of the other replicas.
	ListPeers      func() []string
	HasImportEnded func(ImportID) bool
	// CheckBulkWrite precedes each write to a table.
	CheckBulkWrite func(class space.BulkClass, byteCount int) error
	// IsSpaceLow reports whether the space of an ended import is worth an early checkpoint.
	IsSpaceLow func() bool
	// Regulator, if set, paces the sending and the deletion of tables.
	Regulator *transfer.Regulator
	// OnFatal stops the process and does not return. Its error wraps ErrTableLost.
	OnFatal func(error)
}

// Area is the staging directory of one replica. It is safe for concurrent use.
type Area struct {
	config   Config
	lifetime context.Context
	tables   *transfer.Service[Header]
	// sweepSignal makes RunSweeps look at the directory until it is empty.
	sweepSignal chan struct{}
	// stagedBytes maps the epoch of each import to an *atomic.Uint64.
	stagedBytes sync.Map
	// missingTableCount counts the tables that are being fetched, or wait for one of fetchTokens.
	missingTableCount  atomic.Int32
	missingTablesMutex sync.Mutex
	fetchTokens        chan struct{}
	// fetching ends at StopFetching, or with lifetime.
	fetching     context.Context
	stopFetching context.CancelFunc
	// resentAt maps an ImportID to the time.Time at which a peer last fetched one of its tables.
	resentAt sync.Map
	// silentPeer is the last peer that stopped answering during a fetch, or nil.
	silentPeer atomic.Pointer[string]
	// unverifiedTables holds the paths of the tables that were staged before New, until their entries apply.
	unverifiedTables sync.Map
	// endedImports are those of the last sweep, or nil.
	endedImports atomic.Pointer[[]endedImport]
}

// NewArea starts to accept tables. The end of lifetime cancels all fetches and sweeps.
func NewArea(lifetime context.Context, config Config) *Area {
	a := &Area{config: config, lifetime: lifetime, sweepSignal: make(chan struct{}, 1), fetchTokens: make(chan struct{}, maxParallelFetches)}
	a.fetching, a.stopFetching = context.WithCancel(lifetime)
	a.findUnverifiedTables()
	a.tables = transfer.NewService(config.Endpoint, "import", config.Regulator, a.acceptTable)
	return a
}

// HandleMethods serves the peers that fetch or salvage tables.
func (a *Area) HandleMethods() transport.Registrations {
	return transport.Registrations{
		resendTable.Handle(a.config.Endpoint, a.serveResendTable),
		readTableCopy.Handle(a.config.Endpoint, a.serveTableCopy),
	}
}

// Close ends all transfers.
func (a *Area) Close() { a.tables.Close() }

// GetTransferService returns the service that sends tables to the areas of other replicas.
func (a *Area) GetTransferService() *transfer.Service[Header] { return a.tables }

// IngestPart applies the part of a committed entry, whose keys lie in span. It fetches the tables that are missing.
func (a *Area) IngestPart(part Part, slots slot.Set, span slot.Range) {
	for _, table := range part.Tables {
		a.config.Shard.Store().IngestTable(a.getTablePath(part.ImportID, table.Name), slots, span, a.startFetchIfMissing(part.ImportID, table))
	}
}

func (a *Area) getTablePath(id ImportID, name string) string {
	return filepath.Join(a.config.Directory, fmt.Sprintf(importDirectoryFormat, id.Epoch, id.FirstSlot), name+".sst")
}

// CheckTableIsStaged fails unless the file of table is complete.
func (a *Area) CheckTableIsStaged(id ImportID, table Table) error {
	info, err := os.Stat(a.getTablePath(id, table.Name))
	if err == nil && info.Size() != table.FileBytes {
		err = fmt.Errorf("table %s has %d bytes, expected %d", table.Name, info.Size(), table.FileBytes)
	}
	return err
}

// Header describes a table to the replicas that receive it.
type Header struct {
	ImportID
	Name string `json:"name"`
	// Destination keeps a process that now hosts another shard from accepting the table.
	Destination api.ShardID `json:"destination"`
	// IsCacheable lets the leader, which serves the slots after the cutover, keep the table in the
	// page cache.
	IsCacheable bool `json:"is_cacheable,omitzero"`
	// Committed is the digest in the table's entry, if that has committed.
	Committed transfer.Digest `json:"committed,omitzero"`
}

func (a *Area) acceptTable(header Header) (transfer.Target, error) {
	if err := errors.Join(a.config.CheckShard(header.Destination), header.validateTableName(header.Name)); err != nil {
		return transfer.Target{}, err
	}
	failpoint.RunHook(StepStage, string(protocol.KindImportChunk))
	concurrent.Signal(a.sweepSignal)
	class := space.BulkImport
	if header.Committed != (transfer.Digest{}) {
		class = space.BulkRepair
	}
	stagedBytes := a.GetStagedByteCounter(header.Epoch)
	return transfer.Target{
		Path: a.getTablePath(header.ImportID, header.Name), IsCached: header.IsCacheable && a.config.Shard.IsLeader(), Expected: header.Committed,
		CheckWrite: func(byteCount int) error {
			stagedBytes.Add(uint64(byteCount))
			return a.config.CheckBulkWrite(class, byteCount)
		},
	}, nil
}

// GetStagedByteCounter returns the counter that GetStagedBytes reads.
func (a *Area) GetStagedByteCounter(epoch api.Epoch) *atomic.Uint64 {
	counter, _ := a.stagedBytes.LoadOrStore(epoch, new(atomic.Uint64))
	return counter.(*atomic.Uint64)
}

// PruneStagedByteCounters deletes the counters of the imports that have ended.
func (a *Area) PruneStagedByteCounters(isLive func(api.Epoch) bool) {
	for epoch := range a.stagedBytes.Range {
		if !isLive(epoch.(api.Epoch)) {
			a.stagedBytes.Delete(epoch)
		}
	}
}

// GetStagedBytes returns what this process has received of the tables of an import, and admitted of its delayed chunks.
func (a *Area) GetStagedBytes(epoch api.Epoch) uint64 {
	if stagedBytes, isFound := a.stagedBytes.Load(epoch); isFound {
		return stagedBytes.(*atomic.Uint64).Load()
	}
	return 0
}
