package changelog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

var testSlots = slot.NewRangeSet(0, 299).Union(slot.NewSet(slot.Count - 1))

// makeTimestamp spreads the entries over several hours.
func makeTimestamp(entryIndex int) hlc.Timestamp {
	return hlc.ConvertTime(time.Date(2027, 1, 9, 0, 3*entryIndex, 0, 0, time.UTC))
}

// makeRandomEntry also applies the entry to state, whose keys are slot keys.
func makeRandomEntry(random *rand.Rand, state map[string]string) (entry effects.Effects) {
	for range random.IntN(12) {
		id, number := []slot.ID{0, 1, 70, slot.Count - 1}[random.IntN(4)], random.IntN(60)
		key := fmt.Appendf(nil, "m%03d", number)
		slotKey := string(appendSlotKey(nil, id, key))
		switch choice := random.IntN(20); {
		case choice == 0:
			upper := [][]byte{nil, fmt.Appendf(nil, "m%03d", number+1+random.IntN(9))}[random.IntN(2)]
			entry = effects.AppendDeleteRange(entry, id, key, upper)
			maps.DeleteFunc(state, func(other, _ string) bool {
				return getSlot(other) == id && other >= slotKey && effects.IsBelowUpper([]byte(other[slotPrefixBytes:]), upper)
			})
		case choice < 4:
			entry = effects.AppendDelete(entry, id, key)
			delete(state, slotKey)
		default:
			state[slotKey] = strings.Repeat(fmt.Sprint(random.Uint64()), random.IntN(4)*random.IntN(200))
			entry = effects.AppendPut(entry, id, key, []byte(state[slotKey]))
		}
	}
	return effects.AppendPut(entry, storage.MetadataSlot, []byte("record"), nil)
}

func writeTestBase(t *testing.T, root objectstore.Root, base *Base, store *storage.Store) {
	require.NoError(t, root.Put(t.Context(), base.GetDirectory()+"/"+archive.IDName, nil))
	snapshot, manifest := store.TakeSnapshot(testSlots), &BaseManifest{}
	defer snapshot.Close()
	writer := archive.NewWriter(t.Context(), root.OpenSubdirectory(base.GetDirectory()), api.WriteBackupRequest{Slots: base.Slots, NamePrefix: "part-0"},
		func(int) error { return nil }, func(part api.BackupPart) { manifest.Parts = append(manifest.Parts, part) })
	require.NoError(t, writer.WriteSnapshot(snapshot))
	require.NoError(t, CompleteBase(t.Context(), root, base, manifest))
}

// writeRandomArchive returns the state after each entry. Two writers cut the log at different entries, as after a failover.
func writeRandomArchive(t *testing.T, root objectstore.Root, random *rand.Rand) (states []map[string]string) {
	const entryCount = 90
	store, err := storage.Open(storage.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer store.Close()
	span := &api.Span{SpanID: api.SpanID{Start: makeTimestamp(0)}, Timeline: makeTimestamp(0), Slots: testSlots}
	require.NoError(t, StartSpan(t.Context(), root, span))
	var builders [2]SegmentBuilder
	builders[0].Reset(span.Start)
	builders[1].Reset(span.Start)
	states = []map[string]string{{}}
	for index := 1; index <= entryCount; index++ {
		states = append(states, maps.Clone(states[index-1]))
		entry := makeRandomEntry(random, states[index])
		store.Apply(entry)
		store.FinishEntry(uint64(index))
		if slots, hasBase := map[int]slot.Set{20: testSlots, 50: slot.NewSet(1, 70), 70: testSlots}[index]; hasBase {
			writeTestBase(t, root, &Base{Timeline: span.Timeline, Timestamp: makeTimestamp(index), Slots: slots}, store)
		}
		for i := range builders {
			builders[i].AddEntry(makeTimestamp(index), entry)
			if random.IntN(8) == 0 || index == entryCount {
				start, _, err := WriteSegment(t.Context(), root, span.SpanID, &builders[i], false)
				require.NoError(t, err)
				builders[i].Reset(start)
			}
		}
	}
	return states
}

func readState(t *testing.T, reader *Reader, timestamp hlc.Timestamp, windowBytes int) map[string]string {
	plan, err := reader.PlanRestore(t.Context(), timestamp, testSlots)
	require.NoError(t, err)
	state := map[string]string{}
	for _, part := range plan.Parts {
		previous := ""
		require.NoError(t, readReplay(t.Context(), reader.root, part.Replay, archive.Selection{Slots: testSlots}, windowBytes, func(group effects.Group) error {
			for put := range group.Effects.IterateOperations() {
				slotKey := string(appendSlotKey(nil, put.Slot, put.Key))
				require.Less(t, previous, slotKey)
				previous, state[slotKey] = slotKey, string(put.Value)
			}
			return nil
		}))
	}
	return state
}

func openTestRoot(t *testing.T) (objectstore.Root, string) {
	directory := t.TempDir()
	root, err := objectstore.Open(objectstore.Location{Path: directory})
	require.NoError(t, err)
	return root, directory
}

func TestReplayEqualsTheModelAtEveryEntryAndWindowSize(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	root, _ := openTestRoot(t)
	states, reader := writeRandomArchive(t, root, rand.New(rand.NewPCG(seed, 0))), NewReader(root)
	require.NoError(t, reader.Refresh(t.Context()))
	require.Equal(t, []api.TimeRange{{First: makeTimestamp(20).ToTime(), Last: makeTimestamp(90).ToTime()}}, reader.GetCoverage(testSlots).Restorable)
	for index := 20; index < 90; index++ {
		windowBytes := []int{1, 8 << 10, maxWindowBytes}[index%3]
		require.True(t, maps.Equal(states[index], readState(t, reader, makeTimestamp(index), windowBytes)), "at entry %d", index)
		require.True(t, maps.Equal(states[index], readState(t, reader, makeTimestamp(index+1)-1, maxWindowBytes)), "after entry %d", index)
	}
}

func TestMissingSegmentsAreNoSilentGap(t *testing.T) {
	root, directory := openTestRoot(t)
	writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
	for _, hour := range []string{"2027-01-09T01", "2027-01-09T02"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, formatLogPath(api.SpanID{Start: makeTimestamp(0)}), hour)))
	}
	reader := NewReader(root)
	require.NoError(t, reader.Refresh(t.Context()))
	_, err := reader.PlanRestore(t.Context(), makeTimestamp(69), testSlots)
	require.ErrorContains(t, err, "lacks the segment that follows time 2027-01-09T02:30:00.000Z")
}

func TestListedTimesAreThoseThatRestoreAfterAnyDeletion(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	root, directory := openTestRoot(t)
	states := writeRandomArchive(t, root, random)
	segments, _ := filepath.Glob(filepath.Join(directory, logDirectory, "*/*/*"))
	baseFiles, _ := filepath.Glob(filepath.Join(directory, baseDirectory, "*/[mp]*"))
	for _, names := range [][]string{segments, baseFiles, segments, segments} {
		for range len(names) / 4 {
			require.NoError(t, os.RemoveAll(names[random.IntN(len(names))]))
		}
		lister, restorer := NewReader(root), NewReader(root)
		require.NoError(t, errors.Join(lister.Refresh(t.Context()), lister.AuditFiles(t.Context())))
		restorable := lister.GetCoverage(testSlots).Restorable
		for index := 17; index <= 90; index += 2 { // The very time of a base needs no segment, and is not listed inside a gap.
			toTime := makeTimestamp(index).ToTime()
			require.NoError(t, restorer.Refresh(t.Context()))
			if slices.ContainsFunc(restorable, func(r api.TimeRange) bool { return !toTime.Before(r.First) && !toTime.After(r.Last) }) {
				require.True(t, maps.Equal(states[index], readState(t, restorer, makeTimestamp(index), maxWindowBytes)), "at entry %d", index)
				continue
			}
			_, err := restorer.PlanRestore(t.Context(), makeTimestamp(index), testSlots)
			uncovered, isUncovered := errors.AsType[*UncoveredError](err)
			require.True(t, isUncovered, "entry %d has the error %v", index, err)
			require.Equal(t, restorable, uncovered.Restorable)
		}
	}
}

func makeTimeRange(first, last hlc.Timestamp) api.TimeRange {
	return api.TimeRange{First: first.ToTime(), Last: last.ToTime()}
}

func TestRepeatedActivationDoesNotCoverTheLostTimeline(t *testing.T) {
	slots := slot.NewSet(7)
	source := listedSpan{&api.Span{SpanID: api.SpanID{Start: 10}, Timeline: 10, Slots: slots}, 20, true}
	importAt := func(start, end hlc.Timestamp) listedSpan {
		return listedSpan{Span: &api.Span{SpanID: api.SpanID{Shard: 1, Start: start}, Slots: slots, Imported: slots, HandoffTimestamp: 20}, end: end}
	}
	h := linkHistory([]listedSpan{importAt(50, 60), importAt(25, 30), source}, []*baseSummary{summarizeBase(&Base{Timeline: 10, Timestamp: 15, Slots: slots})}, nil)
	require.Equal(t, []api.TimeRange{makeTimeRange(15, 30)}, h.computeCoverage(slots, 0).Restorable)
	for timestamp := range hlc.Timestamp(70) {
		_, uncovered := h.findChains(timestamp, slots)
		require.Equal(t, timestamp >= 15 && timestamp <= 30, uncovered.IsEmpty(), "at %d", timestamp)
	}
}

func TestImportedSlotIsContinuableOnlyIfItsSourceHadNoGap(t *testing.T) {
	slots := slot.NewSet(7, 8)
	spans := []listedSpan{
		{&api.Span{SpanID: api.SpanID{Start: 10}, Timeline: 10, Slots: slots}, 12, false},
		{&api.Span{SpanID: api.SpanID{Start: 14}, Timeline: 14, Slots: slots}, 20, true},
		{&api.Span{SpanID: api.SpanID{Shard: 1, Start: 25}, Slots: slots, Imported: slots, HandoffTimestamp: 20}, 30, false},
	}
	bases := []*baseSummary{
		summarizeBase(&Base{Timeline: 10, Timestamp: 11, Slots: slots}), summarizeBase(&Base{Timeline: 14, Timestamp: 15, Slots: slot.NewSet(8)}),
	}
	require.Equal(t, slot.NewSet(8), linkHistory(spans, bases, nil).GetContinuableSlots(1))
	require.Zero(t, linkHistory(spans[:2], bases, nil).GetContinuableSlots(1))
}

func TestForkIsRefusedUntilOneCopyIsRevoked(t *testing.T) {
	slots := slot.NewSet(7)
	spans := []listedSpan{
		{&api.Span{SpanID: api.SpanID{Start: 10}, Timeline: 10, Slots: slots}, 90, false},
		{&api.Span{SpanID: api.SpanID{Shard: 1, Start: 30}, Timeline: 30, Slots: slots}, 50, true},
	}
	bases := []*baseSummary{
		summarizeBase(&Base{Timeline: 10, Timestamp: 15, Slots: slots}), summarizeBase(&Base{Shard: 1, Timeline: 30, Timestamp: 35, Slots: slots}),
	}
	reader := &Reader{history: linkHistory(spans, bases, nil)}
	require.Equal(t, []api.ArchiveGap{{TimeRange: makeTimeRange(35, 50), Slots: slots, IsFork: true}}, reader.GetCoverage(slots).Gaps)
	_, err := reader.planFromHistory(t.Context(), 40, slots)
	require.ErrorContains(t, err, "in a fork")

	repaired := linkHistory(append(spans, listedSpan{&api.Span{SpanID: api.SpanID{Shard: 1, Start: 50}, Timeline: 30, Revoked: slots}, 90, false}), bases, nil)
	require.Equal(t, []api.TimeRange{makeTimeRange(15, 90)}, repaired.computeCoverage(slots, 0).Restorable)
	chains, _ := repaired.findChains(40, slots)
	require.Equal(t, api.ShardID(0), chains[0].base.shard)
}

type segmentStore struct {
	objectstore.Store
	content []byte
}

func (s segmentStore) Read(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	size := int64(len(s.content))
	return s.content[min(offset, size):min(offset+length, size)], nil
}

func buildTestSegment(entryCount int) *SegmentBuilder {
	builder, random := &SegmentBuilder{}, rand.New(rand.NewPCG(1, 0))
	builder.Reset(makeTimestamp(0))
	for index := 1; index <= entryCount; index++ {
		builder.AddEntry(makeTimestamp(index), makeRandomEntry(random, map[string]string{}))
	}
	return builder
}

func readSegment(content []byte, segment api.Segment) error {
	ranges := []api.LogRange{{After: segment.Start, Through: segment.End, Segments: []api.Segment{segment}}}
	return ReadChanges(context.Background(), segmentStore{content: content}, ranges, &Filter{Slots: slot.NewFullSet(), HasScripts: true},
		func(change Change) error { return change.Effects.Validate() })
}

func TestEveryDamagedByteOfASegmentIsDetected(t *testing.T) {
	builder := buildTestSegment(6)
	content := builder.encodeSegment()
	require.NoError(t, readSegment(content, builder.segment))
	for offset := range content {
		require.ErrorIs(t, readSegment(content[:offset], builder.segment), errDamaged, "length %d", offset)
		content[offset] ^= 0x10
		require.ErrorIs(t, readSegment(content, builder.segment), errDamaged, "offset %d", offset)
		content[offset] ^= 0x10
	}
}

func FuzzSegment(f *testing.F) {
	builder := buildTestSegment(2)
	f.Add(builder.encodeSegment(), builder.changes)
	f.Fuzz(func(_ *testing.T, content, block []byte) {
		_ = readSegment(content, builder.segment)
		_ = (&fetchedSegment{through: ^hlc.Timestamp(0)}).visitBlock(block, &Filter{Slots: slot.NewFullSet(), HasScripts: true}, func(change Change) error {
			for range change.Effects.IterateOperations() { // It panics on malformed effects.
			}
			return nil
		})
	})
}

// BenchmarkEncodeSegment reports the time for each transaction of about 200 bytes.
func BenchmarkEncodeSegment(b *testing.B) {
	const transactionCount = 40_000
	var entry effects.Effects
	for range transactionCount {
		entry = effects.AppendPut(entry, slot.ID(rand.IntN(8192)), binary.BigEndian.AppendUint64([]byte("k{player}:wallet"), rand.Uint64()),
			[]byte(strings.Repeat(fmt.Sprint("coins", rand.Uint64()), 7)))
	}
	var builder SegmentBuilder
	b.SetBytes(int64(len(entry)))
	for b.Loop() {
		builder.Reset(1)
		builder.AddEntry(2, entry)
		builder.encodeSegment()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/transactionCount, "ns/transaction")
}

func TestPlanNeedsTheVersionOfTheLogAfterItsBase(t *testing.T) {
	root, _ := openTestRoot(t)
	writeRandomArchive(t, root, rand.New(rand.NewPCG(1, 0)))
	require.NoError(t, RecordLogVersion(t.Context(), root, 1, clusterversion.Release060, makeTimestamp(25))) // Shard 1 has none of testSlots.
	require.NoError(t, RecordLogVersion(t.Context(), root, 0, clusterversion.Release060, makeTimestamp(30)))
	reader := NewReader(root)
	require.NoError(t, reader.Refresh(t.Context()))
	for entryIndex, expected := range map[int]clusterversion.Version{30: 0, 31: clusterversion.Release060} {
		plan, err := reader.PlanRestore(t.Context(), makeTimestamp(entryIndex), testSlots)
		require.NoError(t, err)
		require.Equal(t, expected, plan.ClusterVersion)
	}
}
