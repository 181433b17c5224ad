package driver

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/storage"
)

// maxCachedSnapshotBytes is the size up to which the destination's leader keeps a snapshot in the page cache.
const maxCachedSnapshotBytes = 128 << 20

// partStager stages the parts of this replica's snapshot of the moving slots. It is safe for concurrent use.
type partStager struct {
	driver      *Driver
	spec        *api.MigrationSpec
	snapshot    *storage.Snapshot
	position    protocol.Position
	flow        *transfer.Flow
	isCacheable bool

	mutex    sync.Mutex
	balancer protocol.PathBalancer
	// layerBytes counts the staged bases and deltas, and pathBytes the same by path.
	layerBytes [2]int64
	pathBytes  map[protocol.Path]int64
}

// stagingTarget says where a part goes.
type stagingTarget struct {
	Chain []string `json:"chain"`
	// PathLimit has another key than in release 0.2.0, which numbers the paths differently. 0 selects the first path.
	PathLimit protocol.Path `json:"path_count"`
}

// stagingError is the failure to stage a part, which another route may avoid.
type stagingError struct {
	error
	path  protocol.Path
	chain []string
}

// openStager takes a snapshot. ctx bounds only the wait for it, and the caller closes it.
func (d *Driver) openStager(ctx context.Context, spec *api.MigrationSpec, estimatedBytes int64) (*partStager, error) {
	s := &partStager{
		driver: d, spec: spec, snapshot: d.shard.Store().TakeSnapshot(spec.Slots),
		isCacheable: estimatedBytes <= maxCachedSnapshotBytes, pathBytes: map[protocol.Path]int64{},
	}
	err := s.snapshot.CheckSource()
	if err == nil {
		err = s.snapshot.WaitUntilReadable(ctx)
	}
	if err == nil {
		s.position, err = protocol.ReadSnapshotPosition(spec.ID, s.snapshot.GetIndex(), s.readRecord)
	}
	if err != nil {
		s.snapshot.Close()
		return nil, err
	}
	s.flow = d.newExportFlow(spec.ID, protocol.ChooseMaxRate(estimatedBytes))
	return s, nil
}

func (s *partStager) readRecord(key string) []byte {
	lower := formatRecordKey(key)
	iterator := s.snapshot.NewIterator(storage.MetadataSlot, lower, append(bytes.Clone(lower), 0))
	defer iterator.Close()
	if !iterator.First() {
		return nil
	}
	return bytes.Clone(iterator.Value())
}

// stagePart makes the tables of part durable on the replicas of target. Its error is a stagingError.
func (s *partStager) stagePart(ctx context.Context, part storage.Part, target stagingTarget) (protocol.Chunk, error) {
	costs := protocol.ComputePathCosts(s.driver.config.Endpoint.GetAddress(), target.Chain, s.driver.getZone)
	s.mutex.Lock()
	path := s.balancer.BeginPart(target.PathLimit, costs)
	s.mutex.Unlock()
	startedAt := time.Now()
	staged, layerBytes, err := s.sendTables(ctx, part, path.ListChains(target.Chain))
	s.mutex.Lock()
	s.balancer.EndPart(path, layerBytes[0]+layerBytes[1], time.Since(startedAt))
	for layer, byteCount := range layerBytes {
		s.layerBytes[layer] += byteCount
		s.pathBytes[path] += byteCount
	}
	s.mutex.Unlock()

	chunk := protocol.Chunk{Snapshot: s.position, NextKey: encodeCursor(part.End), IsLast: part.End.Slot == slot.Count, IsStaged: len(staged.Tables) > 0}
	if err == nil && chunk.IsStaged {
		chunk.Payload, err = staged.EncodePayload()
	}
	if err != nil {
		return chunk, stagingError{err, path, target.Chain}
	}
	if chunk.IsStaged {
		s.driver.stagedParts.addPart(s.spec, stagedPart{part.Start, part.End, chunk, target.Chain})
	}
	return chunk, nil
}

// getZone returns "" for a node that is unknown or has no zone.
func (d *Driver) getZone(peerAddress string) string {
	node, _ := d.config.View.GetNode(peerAddress)
	return node.Zone
}

func (s *partStager) sendTables(ctx context.Context, part storage.Part, chains [][]string) (staged staging.Part, layerBytes [2]int64, err error) {
	staged.Epoch = s.spec.ID
	staged.FirstSlot, _ = s.spec.Slots.FindNext(0)
	for layer, writeTable := range []func(io.Writer) (storage.TableSummary, error){part.WriteBase, part.WriteDelta} {
		table := staging.Table{Name: rand.Text()}
		header := staging.Header{ImportID: staged.ImportID, Name: table.Name, Destination: s.spec.Destination, IsCacheable: s.isCacheable}
		if table.Digest, err = s.driver.staging.GetTransferService().SendAlong(ctx, s.flow, chains, header, func(writer io.Writer) error {
			summary, err := writeTable(writer)
			staged.KeyCount += uint64(summary.KeyCount)
			staged.ByteCount += uint64(summary.ByteCount)
			return err
		}); err != nil {
			return staged, [2]int64{}, err
		}
		if layerBytes[layer] = table.FileBytes; table.FileBytes > 0 {
			staged.Tables = append(staged.Tables, table)
		}
	}
	return staged, layerBytes, nil
}

// logTotals requires that no part is being staged.
func (s *partStager) logTotals(message string, attributes ...any) {
	s.driver.config.Logger.Info(message, append([]any{
		"migration", s.spec.ID, "base_bytes", s.layerBytes[0], "delta_bytes", s.layerBytes[1], "fan_out_bytes", s.pathBytes[protocol.PathFanOut],
		"limited_by", s.flow.GetLimit(),
	}, attributes...)...)
}
