package storage

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

const (
	fieldsPerExtentPage = 16
	extentPageBytes     = fieldsPerExtentPage * fieldBytes
	extentBytes         = fieldsPerPlayer * fieldBytes
	deltaBytes          = fieldBytes + 8
)

// extentStore is a lower bound on the cost of storing each inventory as one extent of compressed pages, with its later
// writes as deltas in memory. It has no field names, locks, recovery or allocation of space. See journal/extents.md.
type extentStore struct {
	b             *testing.B
	file          *os.File
	extents       []extent
	maxDeltaCount int
	stored, plain []byte
	writtenBytes  int
}

type extent struct {
	pageOffsets [fieldsPerPlayer/fieldsPerExtentPage + 1]uint32
	deltaFields []uint16
	deltaValues []byte
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// readPages decodes the pages in [first, limit) to s.plain.
func (s *extentStore) readPages(player, first, limit int) {
	offsets := &s.extents[player].pageOffsets
	if _, err := s.file.ReadAt(s.stored[:offsets[limit]-offsets[first]], int64(player*extentBytes)+int64(offsets[first])); err != nil {
		s.b.Fatal(err)
	}
	for index := first; index < limit; index++ {
		page := s.stored[offsets[index]-offsets[first] : offsets[index+1]-offsets[first]]
		if _, err := s2.Decode(s.plain[(index-first)*extentPageBytes:], page[4:]); err != nil || binary.BigEndian.Uint32(page) != crc32.Checksum(page[4:], castagnoliTable) {
			s.b.Fatalf("page %d of player %d is corrupt: %v", index, player, err)
		}
	}
}

// writeExtent stores s.plain.
func (s *extentStore) writeExtent(player int) {
	e := &s.extents[player]
	for index, offset := range e.pageOffsets[:len(e.pageOffsets)-1] {
		page := s2.EncodeSnappy(s.stored[offset+4:], s.plain[index*extentPageBytes:][:extentPageBytes])
		binary.BigEndian.PutUint32(s.stored[offset:], crc32.Checksum(page, castagnoliTable))
		e.pageOffsets[index+1] = offset + 4 + uint32(len(page))
	}
	byteCount, err := s.file.WriteAt(s.stored[:e.pageOffsets[len(e.pageOffsets)-1]], int64(player*extentBytes))
	require.NoError(s.b, err)
	s.writtenBytes, e.deltaFields, e.deltaValues = s.writtenBytes+byteCount, e.deltaFields[:0], e.deltaValues[:0]
}

func (s *extentStore) readField(player, field int) []byte {
	e := &s.extents[player]
	if index := slices.Index(e.deltaFields, uint16(field)); index >= 0 {
		return e.deltaValues[index*fieldBytes:][:fieldBytes]
	}
	s.readPages(player, field/fieldsPerExtentPage, field/fieldsPerExtentPage+1)
	return s.plain[field%fieldsPerExtentPage*fieldBytes:][:fieldBytes]
}

func (s *extentStore) readItem(player int) { s.readField(player, rand.IntN(fieldsPerPlayer)) }

func (s *extentStore) purchaseItem(player int) {
	e, field := &s.extents[player], rand.IntN(fieldsPerPlayer)
	if value := s.readField(player, field); !slices.Contains(e.deltaFields, uint16(field)) {
		e.deltaFields, e.deltaValues = append(e.deltaFields, uint16(field)), append(e.deltaValues, value...)
	}
	if len(e.deltaFields) == s.maxDeltaCount {
		s.listInventory(player)
		s.writeExtent(player)
	}
}

func (s *extentStore) listInventory(player int) {
	e := &s.extents[player]
	s.readPages(player, 0, len(e.pageOffsets)-1)
	for index, field := range e.deltaFields {
		copy(s.plain[int(field)*fieldBytes:], e.deltaValues[index*fieldBytes:][:fieldBytes])
	}
}

func openExtentStore(b *testing.B, playerCount int, deltaBudgetBytes int64) *extentStore {
	file, err := os.Create(filepath.Join(b.TempDir(), "extents"))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, file.Close()) })
	s := &extentStore{
		b: b, file: file, extents: make([]extent, playerCount), stored: make([]byte, 2*extentBytes), plain: make([]byte, extentBytes),
		maxDeltaCount: 2 * int(deltaBudgetBytes) / playerCount / deltaBytes,
	}
	for player := range playerCount {
		fillFields(s.plain)
		s.writeExtent(player)
	}
	return s
}

// fieldStore accesses only the fields of a playerStore, as an extentStore does.
type fieldStore struct{ *playerStore }

func (p fieldStore) readItem(player int) {
	p.runOperation(func() { p.txn.Get(p.makePageKey(player, rand.IntN(fieldsPerPlayer))) })
}

func (p fieldStore) purchaseItem(player int) {
	p.runOperation(func() {
		key := p.makePageKey(player, rand.IntN(fieldsPerPlayer))
		value, _ := p.txn.Get(key)
		p.txn.Put(key, value)
	})
}

func (p fieldStore) listInventory(player int) {
	p.runOperation(func() { p.playerStore.listInventory(player) })
}

type inventoryStore interface {
	readItem(player int)
	purchaseItem(player int)
	listInventory(player int)
}

// measureInventoryMix runs the inventory operations of 4,000 operations of the full-size workload for each player, after half as many to reach the steady state.
func measureInventoryMix(b *testing.B, store inventoryStore, playerCount int, getWrittenBytes func() int) {
	runOperations := func(count int) {
		for range count {
			switch player, choice := rand.IntN(playerCount), rand.IntN(200); {
			case choice == 0:
				store.listInventory(player)
			case choice <= 50:
				store.purchaseItem(player)
			case choice <= 106:
				store.readItem(player)
			}
		}
	}
	count := 4000 * playerCount
	if testing.Short() {
		count = playerCount
	}
	runOperations(count / 2)
	startCPU, startBytes := getProcessCPU(b), getWrittenBytes()
	runOperations(count)
	b.ReportMetric(float64((getProcessCPU(b)-startCPU).Microseconds())/float64(count), "cpu-µs")
	b.ReportMetric(float64(getWrittenBytes()-startBytes)/float64(count), "written-B")
}

// BenchmarkExtents loads -keys fields. Run it with -benchtime 1x. The deltas get half of -budget-mib.
func BenchmarkExtents(b *testing.B) {
	playerCount := *benchmarkKeyCount / fieldsPerPlayer
	b.Run("fields", func(b *testing.B) {
		p := &playerStore{hashLayout: hashLayouts[0], store: openBenchmarkStore(b)}
		p.overlay = p.store.NewOverlay()
		for player := range playerCount {
			p.runOperation(func() { p.loadPlayer(player) })
		}
		p.store.CompactDeletedData(b.Context())
		measureInventoryMix(b, fieldStore{p}, playerCount, func() int {
			stats := p.store.GetStats()
			return int(stats.IngestedBytes + stats.CompactedBytes)
		})
	})
	b.Run("extents", func(b *testing.B) {
		s := openExtentStore(b, playerCount, *benchmarkBudgetMiB<<20/2)
		measureInventoryMix(b, s, playerCount, func() int { return s.writtenBytes })
	})
}
