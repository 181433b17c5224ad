package storage

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	fieldsPerPlayer = 2048
	fieldBytes      = 144
)

// hashLayout is one way to store a player's inventory hash beside its wallet and the hash's key
// record. Package keyspace uses the first of hashLayouts; journal/stored-layout.md compares them.
// Pages are ideal: full, of fixed number, and found without a directory.
type hashLayout struct {
	name          string
	fieldsPerPage int
	// isAdjacent stores the members behind their player's key records.
	isAdjacent bool
}

var hashLayouts = []hashLayout{{"fields", 1, false}, {"adjacent-fields", 1, true}, {"pages-of-8", 8, false}, {"pages-of-32", 32, false}}

func makePlayerRecordKey(player int, record byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{'k'}, uint64(player)*0x9E3779B97F4A7C15), record)
}

func (l hashLayout) makeMemberPrefix(player int) []byte {
	if l.isAdjacent {
		return makePlayerRecordKey(player, 'm')
	}
	return binary.BigEndian.AppendUint64([]byte{'m'}, uint64(player))
}

func (l hashLayout) makePageKey(player, field int) []byte {
	if l.fieldsPerPage > 1 {
		return binary.BigEndian.AppendUint16(l.makeMemberPrefix(player), uint16(field/l.fieldsPerPage))
	}
	return binary.BigEndian.AppendUint64(l.makeMemberPrefix(player), uint64(field)*0x9E3779B97F4A7C15)
}

// playerStore runs each operation as one entry of a leader.
type playerStore struct {
	hashLayout
	store       *Store
	overlay     *Overlay
	txn         Txn
	effectBytes int
}

func (p *playerStore) runOperation(run func()) {
	p.overlay.Begin(&p.txn, 0)
	run()
	if effects := p.txn.GetEffects(); len(effects) > 0 {
		p.effectBytes += len(effects)
		applyEntry(p.store, effects)
	}
	p.txn.End()
}

func (p *playerStore) loadPlayer(player int) {
	p.txn.Put(makePlayerRecordKey(player, 0), make([]byte, 16))
	p.txn.Put(makePlayerRecordKey(player, 1), make([]byte, 16))
	page := make([]byte, p.fieldsPerPage*fieldBytes)
	for field := 0; field < fieldsPerPlayer; field += p.fieldsPerPage {
		fillFields(page)
		p.txn.Put(p.makePageKey(player, field), page)
	}
}

// fillFields makes the first half of each field random.
func fillFields(fields []byte) {
	for offset := 0; offset < len(fields); offset += 8 {
		if offset%fieldBytes < fieldBytes/2 {
			binary.LittleEndian.PutUint64(fields[offset:], rand.Uint64())
		}
	}
}

func (p *playerStore) purchaseItem(player int) {
	p.txn.Get(makePlayerRecordKey(player, 1))
	for _, key := range [][]byte{makePlayerRecordKey(player, 0), p.makePageKey(player, rand.IntN(fieldsPerPlayer))} {
		value, _ := p.txn.Get(key)
		p.txn.Put(key, bytes.Clone(value))
	}
}

func (p *playerStore) listInventory(player int) {
	p.txn.Get(makePlayerRecordKey(player, 1))
	prefix := p.makeMemberPrefix(player)
	iterator := p.txn.NewIterator(prefix, append(bytes.Clone(prefix), 0xFF, 0xFF))
	for iterator.First(); iterator.Valid(); {
		iterator.Next()
	}
}

// BenchmarkHashLayouts loads -keys fields. Run it with -benchtime 1x and a -budget-mib of a twelfth of their size.
func BenchmarkHashLayouts(b *testing.B) {
	playerCount := *benchmarkKeyCount / fieldsPerPlayer
	for _, layout := range hashLayouts {
		b.Run(layout.name, func(b *testing.B) {
			p := &playerStore{hashLayout: layout, store: openBenchmarkStore(b)}
			p.overlay = p.store.NewOverlay()
			measurePhase := func(name string, operationCount int, run func(player int)) {
				before, startCPU := p.store.GetStats(), getProcessCPU(b)
				p.effectBytes = 0
				for index := range operationCount {
					player := index
					if name != "load" {
						player = rand.IntN(playerCount)
					}
					p.runOperation(func() { run(player) })
				}
				require.NoError(b, p.store.Flush(b.Context()))
				after := p.store.GetStats()
				report := func(total uint64, unit string) { b.ReportMetric(float64(total)/float64(operationCount), name+"-"+unit) }
				report(uint64((getProcessCPU(b) - startCPU).Microseconds()), "cpu-µs")
				report(uint64(p.effectBytes), "log-B")
				report(after.BlockReads-before.BlockReads, "blocks")
				report(after.IngestedBytes+after.CompactedBytes-before.IngestedBytes-before.CompactedBytes, "table-B")
			}
			measurePhase("load", playerCount, p.loadPlayer)
			p.store.compactAll(p.store.disk.closing, 1<<40)
			b.ReportMetric(float64(p.store.disk.estimateBytes(appendDiskKey(nil, 0, nil), appendDiskKey(nil, 1, nil)))/float64(playerCount*fieldsPerPlayer*fieldBytes), "disk/data")
			measurePhase("purchase", 200*playerCount, p.purchaseItem)
			measurePhase("login", playerCount, p.listInventory)
		})
	}
}
