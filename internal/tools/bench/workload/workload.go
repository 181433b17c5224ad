package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	maxRecordCount  = 1 << 30
	maxValueBytes   = 1 << 20
	maxZipfExponent = 10
)

// DefaultZipfExponent selects the skew that the workload defines.
const DefaultZipfExponent = -1

// DefaultHotRecordsPerSlot is the default of Config.HotRecordsPerSlot.
const DefaultHotRecordsPerSlot = 32

// Config selects and sizes a workload. Zero values select the workload's defaults.
type Config struct {
	Name string `json:"name"`
	// RecordCount is the number of players or keys.
	RecordCount int `json:"record_count"`
	// ValueBytes is the size of a value, or the median size of a player's profile.
	ValueBytes int `json:"value_bytes"`
	// ZipfExponent is the skew of the records' popularity; 0 is uniform.
	ZipfExponent float64 `json:"zipf_exponent"`
	// Mix maps operation names to weights, and replaces the workload's own mix.
	Mix map[string]int `json:"mix"`
	// Slots are the slots that hold the records.
	Slots slot.Set `json:"slots"`
	// HotSlots hold further records, which get traffic after SetHotShare.
	HotSlots          slot.Set `json:"hot_slots,omitzero"`
	HotRecordsPerSlot int      `json:"-"`
	// FirstPosition is the number of records that earlier clients of a group have in Slots.
	FirstPosition int `json:"-"`
	// BulkBytes of values of BulkValueBytes each are loaded into BulkSlots, and touched again only by the read-back.
	BulkBytes      int64 `json:"bulk_bytes,omitempty"`
	BulkValueBytes int   `json:"bulk_value_bytes,omitempty"`
	// IsBulkCompressible makes the second half of each of these values zero.
	IsBulkCompressible bool     `json:"is_bulk_compressible,omitempty"`
	BulkSlots          slot.Set `json:"-"`
	// KeyPrefix separates the keys of concurrent runs.
	KeyPrefix string `json:"key_prefix,omitempty"`
	// Seed selects the operations and the popular records.
	Seed uint64 `json:"seed"`
	// DataSeed selects the sizes and the values; 0 means Seed.
	DataSeed uint64 `json:"data_seed"`
	// Shape applies to the full-size workload.
	Shape Shape `json:"shape,omitempty"`
}

type definition struct {
	recordName   string
	recordCount  int
	valueBytes   int
	zipfExponent float64
	slots        slot.Set
	mix          map[string]int
	build        func(*Workload)
}

var definitions = map[string]definition{
	"players":    {"player", 20_000, 1024, 0.3, slot.NewFullSet(), playerMix, buildPlayers},
	"set":        {"key", 500_000, 256, 0, slot.NewFullSet(), map[string]int{"set": 1}, buildStrings},
	"get":        {"key", 500_000, 256, 0, slot.NewFullSet(), map[string]int{"get": 1}, buildStrings},
	"mixed":      {"key", 500_000, 256, 0, slot.NewFullSet(), map[string]int{"set": 1, "get": 1}, buildStrings},
	"hot-slot":   {"hot", 500_000, 256, 0, slot.NewSet(0), map[string]int{"set": 1}, buildStrings},
	FullSizeName: {"full", 4 * fullSizePlayersPerSlot, 2048, 0, slot.NewSet(0, 1, 2, 3), fullSizeMix, buildFullSize},
	"purchase":   {"buyer", 50_000, 64, 0, slot.NewFullSet(), map[string]int{"purchase": 1}, buildPurchases},
}

// ListNames returns the names of the workloads.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

// dataset is a population with the operations that initialize and verify one of its records.
// adopt, if set, reads the state that an earlier run left.
type dataset struct{ load, adopt, readBack *Kind }

// Workload holds the expected state of every record. It is safe for concurrent use.
type Workload struct {
	// Config has its defaults filled in.
	Config Config
	// Scripts must be loaded on every shard before the first operation.
	Scripts []string
	// HasLargeRecords means that a record has hundreds of kilobytes.
	HasLargeRecords bool

	records  *population
	datasets []dataset
	manifest *manifest
	kinds    map[string]*Kind
	// mix and cumulativeWeights are parallel.
	mix               []*Kind
	cumulativeWeights []int
	suspensionCount   atomic.Int32
}

// New validates config and builds its workload.
func New(config Config) (*Workload, error) {
	defaults, ok := definitions[config.Name]
	if !ok {
		return nil, fmt.Errorf("unknown workload %q, expected one of %s", config.Name, strings.Join(ListNames(), ", "))
	}
	if config.Name == FullSizeName {
		config.Shape = cmp.Or(config.Shape, ShapeMixed)
	}
	config.RecordCount = config.GetRecordCount()
	config.DataSeed = cmp.Or(config.DataSeed, config.Seed)
	config.ValueBytes = cmp.Or(config.ValueBytes, defaults.valueBytes)
	config.Slots = cmp.Or(config.Slots, defaults.slots)
	if config.ZipfExponent == DefaultZipfExponent {
		config.ZipfExponent = defaults.zipfExponent
	}
	if len(config.Mix) == 0 {
		config.Mix = defaults.mix
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	w := &Workload{Config: config, kinds: map[string]*Kind{}}
	w.records = newPopulation(config, defaults.recordName, config.RecordCount, config.Slots)
	w.records.addHotRecords(cmp.Or(config.HotRecordsPerSlot, DefaultHotRecordsPerSlot)*config.HotSlots.Len(), config.HotSlots)
	defaults.build(w)
	if config.BulkBytes > 0 {
		buildBulk(w)
	}
	return w, w.compileMix()
}

// GetDefaults returns the record count and the slots that the named workload has by default.
func GetDefaults(name string) Config {
	return Config{Name: name, RecordCount: definitions[name].recordCount, Slots: definitions[name].slots}
}

// GetRecordCount returns RecordCount or its default, which for full-size players depends on the slots.
func (c *Config) GetRecordCount() int {
	if c.RecordCount == 0 && c.Name == FullSizeName && !c.Slots.IsEmpty() {
		return fullSizePlayersPerSlot * c.Slots.Len()
	}
	return cmp.Or(c.RecordCount, definitions[c.Name].recordCount)
}

func (c *Config) validate() error {
	switch {
	case c.Shape != "" && c.Name != FullSizeName:
		return fmt.Errorf("workload %s has no shapes, only workload %s does", c.Name, FullSizeName)
	case c.Shape != "" && c.Shape != ShapeMixed && !slices.Contains(concreteShapes, c.Shape):
		return fmt.Errorf("shape is %q, expected %s or one of %v", c.Shape, ShapeMixed, concreteShapes)
	case c.Name == FullSizeName && c.RecordCount > maxFullSizePlayerCount:
		return fmt.Errorf("player count is %d, expected at most %d full-size players for each client", c.RecordCount, maxFullSizePlayerCount)
	case c.RecordCount < 1 || c.RecordCount > maxRecordCount:
		return fmt.Errorf("record count is %d, expected 1 to %d", c.RecordCount, maxRecordCount)
	case c.ValueBytes < MinValueBytes || c.ValueBytes > maxValueBytes:
		return fmt.Errorf("value size is %d, expected %d to %d bytes", c.ValueBytes, MinValueBytes, maxValueBytes)
	case !(c.ZipfExponent >= 0 && c.ZipfExponent <= maxZipfExponent):
		return fmt.Errorf("the Zipf exponent is %v, expected 0 to %d", c.ZipfExponent, maxZipfExponent)
	case strings.ContainsAny(c.KeyPrefix, "{}"):
		return fmt.Errorf("key prefix %q contains a brace, which would end the hash tag", c.KeyPrefix)
	case c.BulkBytes == 0:
		return nil
	case c.BulkValueBytes < MinValueBytes || c.BulkValueBytes > maxValueBytes:
		return fmt.Errorf("bulk value size is %d, expected %d to %d bytes", c.BulkValueBytes, MinValueBytes, maxValueBytes)
	case c.BulkBytes < 0 || c.BulkBytes/int64(c.BulkValueBytes) > maxRecordCount:
		return fmt.Errorf("%d bytes of bulk data need more than %d keys", c.BulkBytes, maxRecordCount)
	case c.BulkSlots.IsEmpty():
		return errors.New("bulk data needs moving slots")
	}
	return nil
}

func (w *Workload) addKinds(kinds ...*Kind) {
	for _, kind := range kinds {
		w.kinds[kind.Name] = kind
	}
}

func (w *Workload) compileMix() error {
	totalWeight := 0
	for _, name := range slices.Sorted(maps.Keys(w.Config.Mix)) {
		weight, kind := w.Config.Mix[name], w.kinds[name]
		if kind == nil {
			return fmt.Errorf("workload %s has no operation %q, only %s",
				w.Config.Name, name, strings.Join(slices.Sorted(maps.Keys(w.kinds)), ", "))
		}
		if weight < 1 || weight > math.MaxInt32 {
			return fmt.Errorf("operation %s has weight %d, expected a positive integer", name, weight)
		}
		totalWeight += weight
		w.mix, w.cumulativeWeights = append(w.mix, kind), append(w.cumulativeWeights, totalWeight)
	}
	return nil
}

// CountRecords returns the number of operations in the load, and in the read-back.
func (w *Workload) CountRecords() (count int) {
	for _, data := range w.datasets {
		count += int(data.load.records.count)
	}
	return count
}

// SetHotShare directs that share of the operations on players or keys to Config.HotSlots.
func (w *Workload) SetHotShare(share float64) {
	if w.records.count > w.records.regularCount {
		w.records.hotShare.Store(math.Float64bits(share))
	}
}

// SuspendWrites makes NextOperation return only reads, which the mix must contain, until resume is called.
func (w *Workload) SuspendWrites() (resume func()) {
	w.suspensionCount.Add(1)
	return func() { w.suspensionCount.Add(-1) }
}

// AreWritesSuspended reports whether a call of SuspendWrites is in force.
func (w *Workload) AreWritesSuspended() bool { return w.suspensionCount.Load() > 0 }

func (w *Workload) pickKind(random *rand.Rand) *Kind {
	index, _ := slices.BinarySearch(w.cumulativeWeights, 1+random.IntN(w.cumulativeWeights[len(w.mix)-1]))
	return w.mix[index]
}

// NextOperation is the endless Source of the measured traffic.
func (w *Workload) NextOperation(operation *Operation, random *rand.Rand) bool {
	kind := w.pickKind(random)
	for kind.IsWrite && w.AreWritesSuspended() {
		kind = w.pickKind(random)
	}
	operation.reset(kind, kind.records.pickRecord(random), random.Uint32())
	return true
}

// NewLoadSource returns the writes that put every record into its initial state.
func (w *Workload) NewLoadSource() Source {
	return w.newScanSource(func(d dataset) *Kind { return d.load })
}

// NewReadBackSource returns the reads that verify every record. No other operation may be in flight.
func (w *Workload) NewReadBackSource() Source {
	return w.newScanSource(func(d dataset) *Kind { return d.readBack })
}

func (w *Workload) newScanSource(selectKind func(dataset) *Kind) Source {
	var nextIndex atomic.Uint64
	return func(operation *Operation, _ *rand.Rand) bool {
		index := nextIndex.Add(1) - 1
		for _, data := range w.datasets {
			kind := selectKind(data)
			if index < uint64(kind.records.count) {
				operation.reset(kind, uint32(index), 0)
				return true
			}
			index -= uint64(kind.records.count)
		}
		return false
	}
}
